# 1576. A long split of a chain with a standby breaks promises

- **State:** partly fixed
- **Found by:** a review of the guarantees
- **Kind:** broken promise
- **Known issue:** If for over 25 s one node of a chain reaches only the sequencers, and the other only settlement, the
  promises of the first seconds break (G28).
- **How it showed:** G28's limits allowed it if one node reaches only the sequencers, and the other only settlement.
- **Cause:** No node passes legs or blocks from one side to the other.
- **Fix:** A receipt now waits for both live nodes (bug 1577), and the node that reaches settlement waits for its
  missing legs until just before the deadline. In a [trial](../waits-tried.md), a relay between the twins kept the
  promises of a longer split. It was too unfinished to ship, and does not help if the twins are cut off from each other
  too.
- **Cost:** Blocks are late during the split.
- **Test:** `TestWithoutSequencersTheTwinWithMoreLegsSealsFirst` and `TestSeeds`. `TestANodeThatReachesNoSequencerAsksItsTwinForLegs` is
  expected to fail.
- **What remains:** If for over 25 s one node of a chain reaches only the sequencers and the other only settlement, the promises
  of the first seconds break. They are paid (G28).
