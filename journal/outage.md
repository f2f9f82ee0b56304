# After the loss of all sequencers

After an outage of all sequencers, some requests were refused for their nonce, and some promises seemed to break just
after service resumed. We traced both, and found that neither was a wrong answer. No code changed, and we corrected the
guarantees.

## The problem

[The checks](runs/checks.md) saw two things that might have been wrong answers. Up to 0.8% of the load was refused for
its nonce until the end of the run, and promises from the first 2 s of renewed service broke.

We ran the traffic of disks.json once, at 40,000 requests a second for 45 s, and killed all three sequencers for 3 s at
10.3 s. Service resumed at 14.4 s, and the audit was clean. We then checked every request against the final blocks.
Neither observation was a wrong answer.

## The nonces

A client that receives nothing for 2 s sends its requests to another gateway. The first gateway still holds those
requests, and forwards them when a leader is back. The second gateway may refuse its copy as `overloaded`, and that
refusal applies only to that attempt. The load generator's sender then goes back to a nonce that has in fact been used,
and finds out at its next request on that chain. Among 3 million senders, that next request can be minutes away.

- 2,759 requests were included in blocks although their clients had no receipt. Every one of them had been sent again,
  and the copy had been refused as `overloaded`.
- From 17 s on, 251 requests were refused for their nonce. 235 nonces were too low, each after such a request from the
  same sender. 16 were too high, each after a missed leg. No sender was refused twice on one chain.
- Those refusals are 0.02% of the load. The four outages of the fourth check left 137,000 promises that no client held.
  That is 50 times as many as here, which fits that check's 0.8%.

| remedy | why not |
| --- | --- |
| The load's sender keeps the nonce after such a refusal | Most of those requests were never admitted, so more would be refused |
| The load's sender goes on asking, as the Go client does | Right for a wallet, but [the workloads](../workloads/README.md) end a request at its refusal |
| A gateway drops what it has not yet forwarded, once the client has gone | Not tried. It would make these cases rarer, but a client can never rely on it |

## The broken promises

An entry that was on disk when the sequencers died holds promises, although no client has their receipts and no chain
has their legs. The promised blocks are sealed during the outage. A request that is sent again gets that same promise,
as it must, and its beneficiary gets the penalty.

- All 275 promises that broke belonged to the old epoch, and were the last ones in their blocks. The receipts of 71 of
  them came after the outage. No promise of the new epoch broke.
- The fourth check's own figures agree. After that check's first outage, service resumed at sequence number 496,943, and
  its 496,552 honored and 390 broken promises are exactly the promises before that number. After the third outage, the
  same holds for 4,099,194 honored and 5,897 broken promises, all of which were judged before service resumed.
