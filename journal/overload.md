# One rule for overload

## The problem

Load was shed in seven places. The line and the forwarder each had a bound and a detector of long queues, and the line also
dropped old requests. A shedder set a ceiling on clients' weight, a second formula set their share of the backlog, and
refused connections were slowed. A review could not say which of them would act when, and no test overloaded a whole network.

They also missed a case. Both detectors watched requests that had not yet been sent, but a few large requests fit into the frames
in flight and queue at the leader. Beside five such addresses [a bystander waited 392 ms, and 7% were refused](budgets.md).

## The rule

A gateway has one backlog: all that it has taken on and not answered, in units of about one request or 512 bytes.
**A message must leave as much room free as its client has waiting** (`internal/gateway/overload.go`).
The heaviest client therefore stops first, and what it must leave free is there for lighter ones. The rule costs a request
one compare-and-swap and two additions, beside the client's own two counters.

The room is 200,000 units, which also bounds memory. Every 50 ms the gateway reviews it:

| the backlog | the room |
| --- | --- |
| can be answered in 50 ms, or is at most 4,096 units of ordinary requests | grows by a quarter |
| is longer, and the leader has answered nothing | stays, since this is a failover or a stall |
| is longer, and falls | stays, or goes on shrinking if it had begun to |
| is longer, and has not fallen in twelve reviews | loses a third of its free part, and then three quarters of each answer's place |

Three things remain, and none of them refuses a request. The log's rate is a part of the leader's capacity, and the leader's
`queueBytes` bounds its memory. The forwarder's window keeps requests from [expiring in front of a very slow disk](resends.md).
The door cannot do that, because it learns only from answers that come in time.

## Options

Only the last was built.

| option | for and against |
| --- | --- |
| The room is the measured rate times a target delay, and nothing else | A failover's backlog would be refused as soon as answers came again. With a round trip above the target, a smaller room lowers the rate, which makes the room smaller still. |
| The same, above a measured base delay | In lasting overload the base is never seen, and two gateways would each take the other's queue for it. |
| The leader reports its queue | A leader that is short of cores has its queue in sockets and in the scheduler, where it cannot see it. |
| A queue for each client | Most of the wait is in frames that have left, and the flood would still be decoded. |
| **A room that shrinks only while a long backlog does not fall** | It needs no estimate of capacity. Its fixed floor of 4,096 units serves a round trip of up to about 200 ms at 13,000 requests a second. |

## Measured

    go test ./e2e -run 'OverloadFigures/sequencers-one' -measure -v

The test confines one role to one core: the only gateway, or all three sequencers together. It finds the capacity with a ramp, and
then offers three times that for 10 s, on 600 connections. A light client at another address sends 20 requests a second.
Each row is one run, on one machine with 32 cores. No run had an election, a broken promise, an unanswered request or a violation.

| short of cores | addresses | capacity | offered | served | refusals, p50 and p99 | light client's median, at worst and in the end | light client refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sequencers | 1 | 50,000 | 150,000 | 46,200 (92%) | 0.8 and 5 ms | 1.6 s, 210 ms | 0 of 200 |
| sequencers | 200 | 50,000 | 150,000 | 43,900 (88%) | 0.9 and 174 ms | 2.1 s, 180 ms | 18 of 200 |
| gateway, with an earlier form of the rule | 1 | 40,000 | 90,000 | 22,800 (**57%**) | 99 and 461 ms | 1.5 s, 180 ms | 0 of 200 |
| gateway | 200 | 41,000 | 120,000 | 25,600 (**63%**; 38% in the last 4 s) | 126 and 612 ms | 3.5 s, 120 ms | 57 of 200 |

A gateway peaked at 1.1 to 1.3 GiB, of which it takes 1 GiB when it starts.

Five addresses sent free requests of 2 MB on 50 connections (`OverloadFigures/large`). Bystanders at 5,000 a second had no refusal,
a median of 64 to 98 ms in each second, and a p99 of at most 165 ms. The flood had 78% of its requests refused, and still kept the log at its rate.

At 44,000 a second, nothing was refused through a kill, a pause, a cut and a stall of the leader, and stalls of all disks for 0.7 and 2 s.

## What failed

- **Comparing the backlog with that of the last review.** In the model of the tests, each large request that came in looked like growth,
  and the room shrank until 0.5% of a bystander's requests were refused. Now the backlog is compared with its peak.
- **Halving the free room.** That cut past the margin between heavy and light connections of one address. A third does not.
- **Counting a message only once it was decoded.** Several large ones were each given the same room, and 1.6% of the bystanders'
  requests were refused. Now the room is reserved at the door.
- **A room of 150,000 units, of which a busy connection's address could take a third.** A stall of 2 s had 2,046 requests refused.
- **Giving back half of each answer's place.** A lone client's first backlog took 8 s to work off.

## Left

- **A gateway that is short of cores misses the 80%.** It must read and parse what it refuses. At 90,000 a second, the kernel's reads
  and writes took 22% of the core, and parsing 18%, over half of which was the check that the text is valid JSON. We also suspect the floor:
  every step on that core takes some 100 ms, so 4,096 units may be too few to keep it serving. A larger floor was not tried.
- **Beside hundreds of heavy addresses a light client is refused at times.** Each of them has so little waiting that it leaves next
  to nothing free. The model does not show this. A margin that only the lightest clients may use was not tried.
- **The first second of overload is taken for a burst**, and working that off takes another 3 to 5 s.
