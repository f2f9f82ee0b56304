# Searching for the highest rate, and counting bytes

The bench searches for the highest rate with a new network for each rate, and not with one ramp. It reports network
bytes only for nodes that are alone on their hosts. These decisions still hold.

## The problem

The bench should find the highest rate that stays within a given p99, and show what each role costs at that rate.

## One ramp, or a run for each rate

A single ramp is quicker. But the capacity of blocks is fixed in the genesis and must grow with the rate, and a backlog
from one step of a ramp would be counted against the next step. So each rate gets a new network. Each rate also gets a
new load generator process, whose heap is then unaffected by the previous audit. At low rates, a trial takes about 8 s
on top of its phases of load.

## Counting bytes

Prometheus's `process_network_*` metrics count the whole host, so on one machine all 16 nodes would report the same
number. A process's `rchar` and `wchar` mix sockets with files. Counting bytes in every connection would be exact, but
would add work to the hot path. The report therefore gives network bytes only for nodes that are alone on their hosts.
It gives disk writes, from `write_bytes`, for all nodes.
