# Limits on clients

A gateway slows down a connection that exceeds its rate, and refuses an address or an API key that exceeds its rate. The
limits are kept in fixed tables that no client can make grow. These decisions still hold, but [overload.md](overload.md)
replaced the shedding in the last section.

## The problem

One client must not be able to cost the other clients much. But the default limits must let through a load generator
with 2,000 connections and 200,000 requests a second from one address. They must also let through tools that pipeline
tens of thousands of requests on one connection.

## The choices

- *A connection is slowed, and an address or key is refused.* A refusal in the middle of a pipeline leaves a nonce gap,
  which fails all the requests behind it. Reading the connection more slowly loses no request, and costs the gateway
  nothing.
- *A client's mistake counts as 20 calls, and only its connection is charged.* Charging the address would let one bad
  client shut out everyone who shares that address. Refusals that depend on the network's state do not count as
  mistakes, because in a rush an honest market maker gets thousands of them.
- *A sender is charged for new promises, not for requests.* Anyone can send a signed transaction again, and so could use
  up its sender's rate. A bucket for each pair of sender and address would still expose senders who share an address
  with the attacker. Sequence numbers only rise, so one stored word is enough to recognise a repeat.
- *The buckets are one word each, in fixed tables* that are indexed by a secret hash. Unlike a map of `rate.Limiter`s,
  such a table needs no lock and no eviction, and an unauthenticated client cannot make it grow. Two addresses share a
  table slot once in 65,536 times.

## Measurements

We measured with `go test ./e2e -run TestBesideHostileClients -measure -v`. It sends steady.json's mix at 5,000 requests
a second for 15 s through one gateway, with the hostile client at another address. Each row is one run, on 32 cores that
were also compiling. The two runs with no hostile client show the noise. Every audit was clean.

| beside | its calls a second | honest p50, ms | p99, ms | honest refused |
| --- | --- | --- | --- | --- |
| nobody | | 4.5, 5.3 | 16.1, 19.1 | 0 |
| a flood of signed requests on one connection | 21,000 | 5.9 | 25.0 | 0 |
| the same, with the limits lifted | 276,000 | 33.3 | 125 | 38% |
| garbage and bad signatures on four connections | 4,500 | 5.1 | 16.4 | 0 |
| the same, with the limits lifted | 412,000 | 1.6 | 445 | 80% |
| 2,000 unfinished requests of a megabyte, and ten connections that never read | 70,000 | 5.0 | 16.6 | 0 |
| 10,000 promised requests sent again, shuffled | 21,000 | 6.0 | 25.9 | 0 |
| the flood on 16 connections, before [shedding](#shedding) | 332,000 | 1.7 | 238 | 62% |
| the same, with `address_rate` 12,000 | 36,000 | 5.2 | 25.7 | 0 |

## What failed

- No default rate stops a flood on many connections, because such a flood looks like the load generator. That is why we
  added shedding, which the next section describes.
- At first, running out of an address's memory allowance did not count as a mistake. So the slow client was refused
  120,000 times a second, and the p99 was 28.4 ms.
- At first, opening a WebSocket cost 20 units. So with an `address_rate` of 12,000, the 2,000 honest WebSockets could
  not connect.

## Shedding

[One rule for overload](overload.md) has since replaced what this section describes.

**Problem.** An overloaded gateway refused all clients alike, so a flood cost honest clients a third to two thirds of
their requests.

**Choice.** In overload, the gateway refuses a message if its client's *weight* plus the backlog exceeds a fixed
capacity. A client's weight is the work that its address or key has waiting, and up to twice that for a connection that
holds a large part of that work. The rule costs two counters and one comparison for each message, and nothing is refused
outside overload.

- *The rule measures waiting work, and not a rate.* A fair rate needs a controller that finds out how much the network
  can serve. The amount of waiting work adapts to that by itself.
- *There is no queue for each client.* Most of the wait is in frames that have already been sent, in a single order, and
  the flood would still be decoded.
- *Shedding lasts while any client is being refused*, and not only while the queue is long. Otherwise the queue would
  come back.
- *The capacity shrinks as the backlog is answered.* If it shrank at once, all clients would be shut out until the first
  backlog had drained.
- *A refusal counts as a mistake only for a connection that is far ahead of its rate.* That slows a flood on 16
  connections from 332,000 calls a second to under 100,000. Slowing the other connections would make their refusals
  queue.

**Measurements.** We measured as above, with the default limits. Each figure is one run, on a machine with a load
average of 12 to 18 from other work.

| beside | p99 before, ms | refused before | p50 after, ms | p99 after, ms | refused after |
| --- | --- | --- | --- | --- | --- |
| nobody | 15.8 | 0 | 5.2 | 17.5 | 0 |
| the flood on 16 connections | 130 | 37% | 9.7 | 40.4 | 0 |
| the same, from the honest clients' address | 125 | 37% | 8.2 | 30.3 | 0 |
| the flood on 500 connections | 425 | 70% | 13.0 | 69.9 | 0 |
| the flood on 16, starting in the middle of the run | 623 | 29% | 7.2 | 374 | 0.08% |

steady.json itself, for 20 s at 40,000 requests a second, had no refusal.

The next table is plain overload from one address. It uses overload.json's traffic for 15 s, with one role confined by
`taskset`. The latency covers all answers, so the median is that of a refusal. Every audit was clean, and there was no
election.

| one core for each | offered a second | | receipts | p50, ms | p99, ms | broken, and paid |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 60,000 | before | 207,689 | 14 | 6,537 | 0 |
| | | after | 212,406 | 23 | 1,225 | 0 |
| sequencer | 100,000 | before | 675,730 | 18 | 2,466 | 4,715 |
| | | after | 700,687 | 13 | 2,441 | 1,003 |

**What failed.**

- A gateway that spends its one core on refusals needed ten seconds to serve what it had accepted at first (p99 4.7 s).
  So in overload, the recovery queue now refuses requests that have waited a second, without recovering their senders.
- In the test's model, a market maker that used 8% of the network's capacity lost 736 requests while a flood's first
  backlog drained, because the flood is then squeezed down to the market maker's size. With the factor for a
  connection's weight at two instead of three, the market maker loses 32.
- This problem stayed open: the first second of a flood looks like the backlog of a failover, and is accepted. Shedding
  also cannot help with refusals that queue in a full network link, in front of the gateway. Sequencers that are short
  of cores no longer break promises; see [lag.md](lag.md).
