# After the loss of all sequencers

**Problem.** [The checks](runs/checks.md) saw two things that might have been wrong answers: up to 0.8% of the load was refused for
its nonce until the run's end, and promises from the first 2 s of renewed service broke.

We ran the traffic of disks.json once, at 40,000 a second for 45 s, killed all three sequencers for 3 s at 10.3 s, and held
every request against the final blocks. Service resumed at 14.4 s, and the audit was clean. Neither was a wrong answer.

## The nonces

A client that hears nothing for 2 s sends its requests to another gateway. The first still holds them, and forwards them when a
leader is back. The second may refuse its copy as `overloaded`, which speaks of that attempt only. The load's sender then goes back to a
nonce that has been used, and finds out at its next request on that chain. Among 3 million senders, that takes minutes.

- 2,759 requests landed with no receipt. Every one had been sent again, and refused as `overloaded`.
- From 17 s on, 251 requests were refused for their nonce: 235 as too low, each after such a request of its sender, and 16 as
  too high, each after a missed leg. No sender was refused twice on a chain.
- That is 0.02% of the load. The fourth check's four outages left 137,000 promises that no client held, 50 times as many, which fits its 0.8%.

| remedy | why not |
| --- | --- |
| The load's sender keeps the nonce after such a refusal | Most of those requests were never admitted, so more would be refused |
| It goes on asking, as the Go client does | Right for a wallet, but [the workloads](../docs/workloads.md) end a request at its refusal |
| A gateway drops what it has not yet forwarded, once the client has gone | Not tried. It would make these rarer, but a client can never rely on it |

## The broken promises

An entry that was on disk when the sequencers died holds promises, though nobody has their receipts and no chain their legs. Their
blocks seal during the outage. A request that is sent again gets that same promise, as it must, and its penalty.

- All 275 that broke were of the old epoch, and the last of their blocks. The receipts of 71 came after the outage. None of the new epoch broke.
- The fourth check's own figures agree. After its first outage service resumed at sequence 496,943, and 496,552 honored and 390 broken
  are exactly the promises before it. After the third, so are 4,099,194 and 5,897, all judged before service resumed.
