# 4100. A chain whose clock was an hour ahead for 3 s takes promises and seals none

- **State:** fixed
- **Found by:** an independent check on separate machines
- **How it showed:** After the clock was right again, 70,308 and 427,149 promises broke in two runs. The nodes stayed `ready`, and a restart did not help.
- **Cause:** The chain took the hour for a stop, left a gap in its slots, and sealed blocks with that delay. The record adopts no gap that lies in the future, so the sequencers
  went on promising the blocks that the chain now meant to seal an hour later. A smaller step left no gap, but closed blocks for good as fast as they became final.
- **Fix:** [The chain's time](../chains-clock.md) follows a step only as far as the other roles have gone. A gap needs settlement's time. While the record lacks a chain's gap, the chain
  gets no promises, is not ready, and says why. That also makes a chain safe that has such a gap on its disk; it serves again when the gap has passed.
  The first version made up for the slots of a real stop while settlement's time was still old, and a seed then lacked its gap. The chain now waits for that word.
- **Cost:** After a suspension, a chain waits for the next settlement block before it moves its time. After a long stop, it opens only once it has fetched the list with its gap.
- **Test:** `TestAStepOfAChainsClockDisturbsNobody` and `TestServiceIsNormalSoonAfterAHostsClockWasFarWrong` play steps of up to a year on whole nodes.
  `TestAChainFollowsAStepOfItsClockOnlyAsFarAsTheOtherRolesDo`, `TestAGapNeedsSettlementsWord`, `TestAChainGetsNoPromisesWhileTheRecordLacksItsGap`.
  It held [on separate machines](../runs/machines-of-release-7.md) too, in one run.
