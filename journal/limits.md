# Limits on clients

**Problem.** One client must cost the others little. But the defaults must pass a load generator with 2,000
connections and 200,000 requests a second from one address, and tools that pipeline tens of thousands on one connection.

**Choices.**

- *Slow a connection; refuse an address or key.* A refusal in a pipeline leaves a nonce gap that fails all behind it.
  Reading more slowly loses nothing, and costs the gateway nothing.
- *A mistake costs 20 calls, and only its connection pays.* Charging the address would let one bad client shut out
  those who share it. Refusals that depend on state are no mistakes: in a rush an honest market maker gets thousands.
- *A sender pays for new promises, not for requests.* Anyone can send a signed transaction again. A bucket for each
  pair of sender and address would still expose those who share one. Sequence numbers rise, so one word tells a repeat.
- *Fixed tables of one-word buckets*, by a secret hash, and no map of `rate.Limiter`s: no lock, no eviction, and no
  growth that a stranger controls. Two addresses share a slot once in 65,536.

**Measured** with `go test ./e2e -run TestBesideHostileClients -measure -v`: steady.json's mix at 5,000 a second for
15 s, through one gateway, with the hostile client at another address. One run each, on 32 cores that were also
compiling; the two runs alone show the noise. Every audit was clean.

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

**What failed.**

- No default rate stops a flood on many connections: it looks like the load generator. Hence shedding, below.
- Running out of an address's memory was at first no mistake, so the slow client was refused 120,000 times a second and
  p99 was 28.4 ms.
- Opening a WebSocket at first cost 20 units, so with `address_rate` 12,000 the 2,000 honest ones could not connect.

## Shedding

[One rule](overload.md) has since replaced what this section describes.

**Problem.** An overloaded gateway refused everybody alike, so a flood cost the honest a third to two thirds of their requests.

**Choice.** In overload, refuse a message if its client's *weight*, plus the backlog, exceeds a fixed room. Weight is what
the address or key has waiting, and up to twice that for a connection with a large part of it. It costs two counters and
one comparison for each message, and nothing is refused outside overload.

- *What waits, and not a rate.* A fair rate needs a controller that finds the capacity. What waits follows it by itself.
- *No queue for each client.* The wait is mostly in frames that have left, in one order, and the flood would still be decoded.
- *Shedding lasts while anybody is refused*, and not while the queue is long; otherwise the queue comes back.
- *The room shrinks as the backlog is answered.* At once, it would shut everybody out until the first backlog had drained.
- *A refusal is a mistake only for a connection that is far ahead of its rate.* That slows a flood on 16 connections from
  332,000 calls a second to under 100,000. To slow the others would make their refusals queue.

**Measured** as above, with the default limits. One run each, on a machine with a load of 12 to 18 from other work.

| beside | p99 before, ms | refused before | p50 after, ms | p99 after, ms | refused after |
| --- | --- | --- | --- | --- | --- |
| nobody | 15.8 | 0 | 5.2 | 17.5 | 0 |
| the flood on 16 connections | 130 | 37% | 9.7 | 40.4 | 0 |
| the same, from the honest clients' address | 125 | 37% | 8.2 | 30.3 | 0 |
| the flood on 500 connections | 425 | 70% | 13.0 | 69.9 | 0 |
| the flood on 16, starting in the middle of the run | 623 | 29% | 7.2 | 374 | 0.08% |

steady.json itself, for 20 s at 40,000 a second, had no refusal.

Plain overload, from one address: overload.json's traffic for 15 s, with one role confined by `taskset`. Latency is over all
answers, so the median is a refusal's. Every audit was clean, and there was no election.

| one core for each | offered a second | | receipts | p50, ms | p99, ms | broken, and paid |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 60,000 | before | 207,689 | 14 | 6,537 | 0 |
| | | after | 212,406 | 23 | 1,225 | 0 |
| sequencer | 100,000 | before | 675,730 | 18 | 2,466 | 4,715 |
| | | after | 700,687 | 13 | 2,441 | 1,003 |

**What failed.**

- A gateway that spends its one core on refusals needed ten seconds for what it had let in at first (p99 4.7 s). Now an
  overloaded line refuses what has waited a second, with no recovery.
- In the test's model, a market maker with 8% of the capacity lost 736 requests while a flood's first backlog drained,
  since the flood is then squeezed to its size. With a connection's factor at two in place of three, it loses 32.
- Open: the first second of a flood looks like a failover's backlog, and is let in. Refusals that queue in a full network
  link, before the gateway, are beyond it. Starved sequencers no longer break promises; see [lag.md](lag.md).
