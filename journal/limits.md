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
| the flood on 16 connections, with the defaults | 332,000 | 1.7 | 238 | **62%** |
| the same, with `address_rate` 12,000 | 36,000 | 5.2 | 25.7 | 0 |

**What failed.**

- The defaults do not stop a flood on many connections: it looks like the load generator. A public gateway must set
  `address_rate`. Refusing the heaviest addresses first in overload would need no setting, and has not been tried.
- Running out of an address's memory was at first no mistake, so the slow client was refused 120,000 times a second and
  p99 was 28.4 ms.
- Opening a WebSocket at first cost 20 units, so with `address_rate` 12,000 the 2,000 honest ones could not connect.
