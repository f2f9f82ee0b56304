# Slack on a slow host

We looked for the stalls that made steady.json miss 15 ms on a slow host. We found garbage collections among thousands
of goroutines, and added `heap.Borrow` and longer time slices for background roles.
[runtime-settings.md](runtime-settings.md) later removed both, and [wait-once.md](wait-once.md) built the polling of
sockets that this file rejects.

## The problem

steady.json stayed under 15 ms only while the machine's host was quiet. On a slow host, the median was 6.3 ms and the
p99 of the worst 10 s was about 15 ms. A window may contain 100 ms of slow requests, so we looked for what uses up that
allowance. A temporary probe in every process recorded the longest time of each stage in each millisecond, and we read
the episodes over 12 ms one by one.

A host's speed changes from minute to minute, by more than any of these options changes the latency. So we switched most
options on and off **within one run**, about every half second. The figures for those options are quantiles of each
millisecond's slowest request, and are therefore higher than the same quantiles of all requests. A and B are the two
32-core machines of [the first figures](runs/first-figures.md).

## Thousands of goroutines turn a collection into a stall

The two longest episodes, of 47 and 56 ms, were the load generator's garbage collections, and several episodes of 10 ms
were the gateways' collections. During a collection, each goroutine must do 64 KiB of marking before its first
allocation. With one or two goroutines for each connection, those contributions add up to the whole collection, so
requests wait until the collection is done. We infer that from how the runtime works, and did not trace it. It would
explain why more threads and fewer objects [had not helped](runtime.md#the-first-touch-of-a-page).

| option | verdict |
| --- | --- |
| Allocate less | Collections come later, but every window must meet the target. Not built |
| Our own event loop over the sockets | It would also save wake-ups, but replaces the WebSocket library and complicates TLS. Not built |
| Hand messages to a pool of workers | Another pass through the scheduler, and a queue that must keep each connection's order. Not built |
| **`heap.Borrow`: run the message on a pooled coroutine** | Chosen. Control passes directly, the caller still blocks, and only a few goroutines ever allocate |

In the next run with the probe, four collections of the generator and nineteen of the gateways caused no episode, but
the host had also turned quiet. On machine B we ran the old and the new code alternately. The generator's worst delay
was 73, 102, 29 and 38 ms before the change, and 10, 20, 11 and 28 ms after it. When we switched `heap.Borrow` within a
run on B, it had no visible cost: the medians were 6.48 and 6.35 ms without it, and 6.55 and 6.35 ms with it. **Much of
this gain is in the load generator**, and so only in the measurement, because the generator's stalls had been counted
against the network.

| B, seeds 31 to 34 | p99 of the worst 10 s, ms | cores stolen, at most |
| --- | --- | --- |
| `730c1d5` | 55, 47, 24, 11.3 | 8.9, 8.9, 5.9, none |
| `fffbab0` | 12.3, 33, 14.1, 37 | none, 8.4, 1.9, 7.6 |

Those windows follow the host and not the commit, and of the two runs on a quiet host, **the old code's is the better**.
The only visible gain is in the slowest request, which took 45 ms with the old code and 25 ms with the new.

## Niceness did nothing

A trace of the Linux scheduler showed threads waiting for over 1 ms a thousand times a second, often behind a chain,
while half of the cores were idle. Each local node has a session of its own, and Linux shares time between sessions
before it looks at niceness. That is probably why our earlier trials of priorities showed no gain.

| A with AVX2 and 26 cores, one run | p50 | p97 | p99 |
| --- | --- | --- | --- |
| as it was | 4.86 | 6.40 | 7.00 |
| **10 ms slices for chains, settlement and oracles**, which shorter slices interrupt | 4.82 | 6.21 | 6.77 |
| also 0.7 ms slices for the rest | 4.80 | 6.19 | 6.76 |
| seven cores of their own for those roles | 4.78 | 6.00 | 6.52 |

We kept the time slices, although the gain is only 3% on A, and **none on B**. Giving those roles cores of their own did
better. But a node cannot know which cores its neighbours have, so we left that to operators, who can use `taskset`. We
also tried real-time priority for gateways, sequencers and the generator, and cores of their own for every role. Both
left the median on the slow host at 6.3 to 6.4 ms.

## Tried on separate machines, and dropped

The table shows one run, as one of four load generators saw it. A second generator agreed. None of these changes was
committed.

| | p50 | p97 | p99 |
| --- | --- | --- | --- |
| as it is | 7.50 | 11.0 | 12.6 |
| one write for all of a message's TLS records | 7.51 | 10.9 | 13.0 |
| the same, and gateways collect requests for 0.5 ms, not 1 | 7.10 | 11.5 | 13.7 |
| the same, but the leader does | 6.98 | 10.5 | 13.6 |
| the same, and both do | 6.63 | 10.2 | 12.3 |
| the same, with 2 and 1.5 ms | 9.27 | 12.5 | 14.3 |

Collecting requests for a shorter time gains 0.9 ms at the median and nothing certain at the p99, and costs up to twice
as many signatures and fsyncs. Nearly all the long episodes on those machines were delays of 20 to 100 ms in the traffic
to and from one machine, and that machine's own stages showed little of the delay.

**A wrong guess.** We thought that stolen time is the price of waking an idle core. But a busy loop of the lowest
priority on every core, which keeps the cores awake, raised the median to 14.5 ms and the p99 to 41 ms. Moving roles to
the machines that had lost the least CPU time does not help either, because the stolen time moved with the roles.

## What was left

A receipt passes through some twenty hand-offs between goroutines, and a host that withholds cores slows each of them.
Only fewer hand-offs would give slack against such a host.
