# One rule for what a promise owes

## The problem

The book, the record's rules and both clients each worked out a penalty and its floor. Where they differed, a user was paid for a kept
promise ([4000](bugs/4000-kept-bundle-is-paid-as-a-split.md)), or 20,000 times its receipt ([4015](bugs/4015-lost-bundle-is-paid-its-cap.md)).

## The choice

`internal/core/penalty` has each formula once. It is pure and portable, so the Go client can import it. The TypeScript client shares its
table of cases.

## Closing a hole before `finish-upgrade`

Neither the record's rules nor the book's may change while a node of release 6 replays them. The options were these:

| where the request or the action is stopped | result |
| --- | --- |
| In the book | Replicas of the two releases would give different promises. |
| In the gateway | A gateway of release 6 would let it pass, and a repeat of an earlier promise would be refused. |
| The leader drops the frame | An old gateway would send it for ever, so one user could stop all of that gateway's requests. |
| The leader changes what it writes, so that both books refuse | Taken. What a leader writes is no rule. |
| A member does not write the action | Taken too. Only this protects the promises that were made before the upgrade. |

The same holds for sureties. The leader lowers the surety that it writes into the log ([4013](bugs/4013-joined-surety-is-oversold.md)), and
closes a block window ([4012](bugs/4012-team-farms-an-outage.md)). Neither needed a new rule, so neither has an old one to keep.

## What was weighed, and not built

| bug | option | why not |
| --- | --- | --- |
| 4012 | The record excuses only the promises from before the silence. | A statement has no time, and an honest surety would pay for the later ones if the sequencers died. |
| 4012 | Close after 3 s, when the outage begins. | The record shows a cut after 2 s or less, so a team could still buy knowingly. |
| 4013 | Settlement takes all open bundles out of the surety. | It does not know those whose statements are late, and members of release 6 would not do it. |
| 4016 | An outage excuses a leg until its block is overdue. | A team could keep promises open for later blocks, and collect them at each outage. |
| 3124 | Own ether lowers the floor too. | Clients of release 6 would reject those receipts. They do sign again after `underpriced`. |
| 4002 | A key's lost receipts end when it lapses. | The manual tells the operator to retire the lost machines' keys, so honest holders would have 15 minutes, and not 7 days. |

## The property test

`internal/testing/greed` runs the real book and the real rules together. Its 24 seeds have about 6,000 promises, and take about 20 s of one core.
We put each bug back, and counted the seeds that failed:

| put back | seeds of 24 |
| --- | --- |
| 4000, the floor | 16 |
| 4002, a lapsed key | 15 |
| 4013, an oversold surety | 10 |
| 4014, a kept promise | 12 |
| 4015, a lost bundle's cap | 6 |
| 3124, own ether | 16 |
| Members of this release write whatever release 6 accepts | 8 |
| A new log sells a surety that the old log's promises hold | 0; only a unit test shows it |

The first version missed 4013. It judged only what was paid in the end, and an oversold surety seldom has to pay for all of it. It now also
checks, at each sale, that no surety backs more than it holds. It plays the leader itself, so it does not cover 4012 or 4016, and it has no debts.
