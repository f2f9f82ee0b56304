# A timely acknowledgement is the permit

**Decided:** While commits are quick, a follower's acknowledgement carries its permit, and the leader gives back any that it
cannot use within 2 ms. A receipt then takes one round trip between sequencers. G19 is unchanged.

## What the permit guards

A review deleted the permits, and seeds 163 and 212 of `TestStalls` broke G19 at `3f7daad9`. It took the leader to be alive, from
the rule's name. We replayed both: **the leader is killed during the stall.**

| seed | the stall | the leader dies | what broke |
| --- | --- | --- | --- |
| 163 | 5.0 s | 11 ms into it | promises 95 to 97 |
| 212 | 4.3 s | 2.5 s into it | promises from 11 on |

The entries in flight reach the followers' disks only when the stall ends. The dead leader cannot resign. Without permits, its
successor must assume that it decided and signed them, and so keeps their blocks. The stall has outlasted the chains' wait, which
is short in the simulation, so those promises are born broken. The permit is the only evidence that nobody decided an entry.

## The options

| option | verdict |
| --- | --- |
| Every acknowledgement is a permit. | That is the review's trial: the acknowledgements at the end of a stall permit everything. |
| A follower permits what its own disk took quickly. | Not enough. If only its disk goes on, the entry is permitted and uncommitted for the whole stall. |
| A permit expires by the follower's clock. | Unsafe. The leader may have used it, so the successor would give one number to two promises. |
| **A quick write permits, and the leader gives back what it cannot use.** | Chosen. |

No design does without the giving back. Let one follower acknowledge, and the leader die. In one run the leader's own write had
ended, and it signed. In another its disk had stalled. The survivors see the same, unless the leader has told them meanwhile.

## The argument

*Safety* needs no clock. The leader decides an entry only with permits from a majority, each given in its term and recorded before
it left. An early permit belongs to a *round*. The leader counts only those of its present round, and only up to the index that
its next question will name. That question ends the round, and a follower then keeps its permit up to that index and drops the rest.
A follower that hears of a new term first keeps all. So whatever was decided stays permitted at a majority. A restarted follower
answers with its barrier. That lies beyond the entry even if the entry was uncommitted at the restart: the same leader appends
the barrier after it, and any later leader has the entry if it is ever committed in its own term.

*G19* needs that nothing stays permitted and undecided for long.
- A follower gives no early permit after a write of over 10 ms, nor for later entries until the leader is past that one.
- It gives none unless the leader has echoed its clock within about 250 ms. So an entry that waited through a pause gets none.
- The leader ends the round when a permitted entry stays uncommitted for 2 ms or a round trip, and when an entry is late. It
  opens the next once it has decided an entry on time.

What remains is bug 19's instant: the leader dies within a few milliseconds of a permit, and nobody can act for 25 s from then on.
The simulation still allows no break if the leader dies 10 ms or more into a stall. 1,900 seeds of `TestStalls` passed.

A follower of release 5 ignores the new fields, and is asked as before. A leader of release 5 opens no round, and as a successor it
is told of the early permits like any others.

An [earlier form](pipeline.md) of this was deleted after bugs 980 and 981. The echo answers the second. The first needed a block
that sealed without waiting for the successor.

## What it gains

In the sweep of [entry-pace.md](entry-pace.md), asking for every permit changed the median by 0%, +1% and +3% in three runs. It
cost the leader 4 to 6% more processor time, and each follower 9 to 10%. **We expected 0.3 to 0.5 ms.** The permit's own stage did
grow from under 0.1 ms to far more, but the commits were 8 to 13% quicker, since that network waited for its disk. In one later run, on
a busy machine where a write took 0.8 ms, asking cost 18% of the median and 21% of the p99. Between
distant sequencers the gain is a whole round trip (`TestARequestTakesOneRoundTripToDistantFollowers`).

## A side effect on the simulation

An entry is now seldom permitted and undecided, so a planted bug that drops resignations showed in one seed of 1,200 or none. Its
test now also slows the checks of senders, and finds it in one seed of twenty. A control plays those seeds without the bug.
