# A gateway reuses the memory of a call

A call of `keelhaul_promise` lives in one object, from its parameter to its receipt, and a later call reuses that. Frames
and results are reused too. A gateway now collects its garbage half as often, in two thirds of the memory. This design still holds.

## The problem

A request allocated 5.4 kB in 21 objects. So at 40,000 requests a second each gateway collected its garbage every 1.5 s,
although it allowed itself 160 MiB of that. A collection scans all connections, which takes 8 to 16 ms and the idle threads. It
met a quarter to a third of the slowest 1% of requests.

## The options

| | bytes a request | a collection every | both gateways, MiB |
| --- | --- | --- | --- |
| before | 5,400 | 1.5 s | 595 |
| a call reuses its request, transactions, hints and receipt | 3,100 | 2.7 s | 597 |
| and its encoding; frames and results reuse theirs; 64 MiB of garbage | 1,640 | 2.0 s | 351 |
| **and the Forwarder keeps a pointer to the call; 80 MiB** | 1,230 | 3.4 s | 396 |

Each row is one run of 7 s on 18 cores of a busy Xeon. The intervals follow from the other figures, and the last agrees
with the runtime's own trace. Collections now take about 0.3% of the time, which is below what a p99 sees. We did not time
the tail for this change alone. The processor time did not change measurably: allocating and collecting were 5% of it.

More garbage would have been the easy way, and eight times the memory for the same gain. We did not try that.

## Why it is safe

A stale pointer would give one client another's receipt. So only one ending frees a call, which is that its receipt has
been encoded. A refusal, a timeout and a closed connection leave it to the collector. A frame's memory is reused only if
the link has encoded the frame before `SendNow` returns.

A small request may inherit a large buffer, which the backlog does not count. So a call keeps at most 16 KiB of transactions,
and nothing is reused while the backlog is over 4,096 units.

## What is left

The JSON-RPC server's message takes about 300 bytes, the leader's decoded answer 280, and the buffers that replace those of
refused calls 300. The roofline is nothing, but the first two have owners that outlive a reply, and we stopped there.
