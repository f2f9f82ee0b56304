# A gateway reuses the memory of a call

A call of `keelhaul_promise` lives in one object, from its parameter to its receipt, and a later call reuses that. This design
still holds.

## The problem

A request allocated 5.4 kB in 21 objects, so each gateway collected its garbage every 1.5 s, although it allowed itself 160 MiB
of it. A collection scans the stacks of all connections, and met a quarter to a third of the slowest 1% of requests.

## The choice

Reuse is dangerous: a stale pointer would give one client another's receipt. So only one ending frees a call, which is that
its receipt has been encoded. A refusal, a timeout and a closed connection leave it to the collector.
