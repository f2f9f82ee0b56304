# Slack on a slow host

**Problem.** steady.json held 15 ms only while the machine's host was quiet. On a slow one the median was 6.3 ms and the worst 10 s about 15.
A window may have 100 ms of slow requests, so we looked for what uses those up. A temporary probe in every process kept the longest time of each stage in each millisecond, and we read the episodes over 12 ms one by one.

A host's speed changes from minute to minute, more than any of these options does. So most were switched **within one run**, in turns of about half a second. The figures for those
are quantiles of each millisecond's slowest request, which is above the same quantile of all requests.

## Thousands of goroutines turn a collection into a stall

The two longest episodes, of 47 and 56 ms, were the generator's collections, and several of 10 ms were the gateways'. During a collection, each goroutine's first allocation must pay with 64 KiB of marking.
With one or two goroutines for each connection, those payments are the whole job, so requests wait until it is done. We infer that from how the runtime works, and did not trace it. It would explain why more threads and fewer objects [had not helped](runtime.md#the-first-touch-of-a-page).

| option | verdict |
| --- | --- |
| Allocate less | Collections come later, but every window must hold. Not built |
| Our own event loop over the sockets | It would also save wake-ups, but replaces the WebSocket library and complicates TLS. Not built |
| Hand messages to a pool of workers | Another pass through the scheduler, and a queue that must keep each connection's order. Not built |
| **`heap.Borrow`: run the message on a pooled coroutine** | Chosen. Control passes directly, the caller still blocks, and only a few goroutines ever allocate |

In the next probed run four collections of the generator and nineteen of the gateways made no episode, but the host had turned quiet too. On machine B, old and new alternately, the generator's worst delay
was 73, 102, 29 and 38 ms before, and 10, 20, 11 and 28 after. Switched within a run there, Borrow cost nothing that we could see: medians of 6.48 and 6.35 ms without it, and 6.55 and 6.35 with it.
**Much of this gain is in the generator**, so in the measurement: its stalls had been charged to the network.

| B, seeds 31 to 34 | worst 10 s, ms | cores stolen, at most |
| --- | --- | --- |
| `730c1d5` | 55, 47, 24, 11.3 | 8.9, 8.9, 5.9, none |
| `fffbab0` | 12.3, 33, 14.1, 37 | none, 8.4, 1.9, 7.6 |

Those windows follow the host and not the commit, and of the two quiet runs **the old one is the better**. The gain that shows is in the slowest request: 45 ms against 25.

## Niceness did nothing

A trace of the scheduler had threads waiting over 1 ms a thousand times a second, with half of the cores idle, often behind a chain. Each local node has a session of its own, and Linux
shares time between sessions before it looks at niceness. That is probably why our earlier trials of priorities showed no gain.

| A with AVX2 and 26 cores, one run | p50 | p97 | p99 |
| --- | --- | --- | --- |
| as it was | 4.86 | 6.40 | 7.00 |
| **10 ms slices for chains, settlement and oracles**, which shorter slices interrupt | 4.82 | 6.21 | 6.77 |
| also 0.7 ms slices for the rest | 4.80 | 6.19 | 6.76 |
| seven cores of their own for those roles | 4.78 | 6.00 | 6.52 |

We kept the slices: the gain is 3%, and **none on B**. Cores of their own did better, but a node cannot know which cores its neighbours have; an operator can set that with `taskset`.
Real-time priority for gateways, sequencers and the generator, and cores of their own for every role, left the median on the slow host at 6.3 to 6.4 ms.

## Tried on separate machines, and dropped

One run, as seen by one of four generators. A second one agreed. None of these was committed.

| | p50 | p97 | p99 |
| --- | --- | --- | --- |
| as it is | 7.50 | 11.0 | 12.6 |
| one write for all of a message's TLS records | 7.51 | 10.9 | 13.0 |
| the same, and gateways gather for 0.5 ms, not 1 | 7.10 | 11.5 | 13.7 |
| the same, but the leader does | 6.98 | 10.5 | 13.6 |
| the same, and both do | 6.63 | 10.2 | 12.3 |
| the same, with 2 and 1.5 ms | 9.27 | 12.5 | 14.3 |

Shorter gathering buys 0.9 ms at the median and nothing sure at p99, for up to twice the signatures and fsyncs. The long episodes there were nearly all delays of 20 to 100 ms to and from one machine, whose stages showed little of it.

**A wrong guess:** that stolen time is the price of waking an idle core. A busy loop of the lowest priority on every core made the median 14.5 ms and the p99 41.
Nor does it help to move roles to the machines that had lost least: the stolen time moved with them.

**Left.** A receipt passes some twenty hand-overs between goroutines, and a host that withholds cores taxes each. Only fewer of them would give slack against that.
