# 2721. A zone with half of the chains keeps a restart down

- **State:** fixed
- **Found by:** an independent check of the restart by an intact majority, on real processes
- **How it showed:** `init` with three zones and four chains puts two chains into one zone. After a power cut that left that zone off,
  nothing was served, and the members named `admin waive`. To repeat it, kill all nodes of such a network, and start those of the other two zones.
- **Cause:** [Most voices must agree](../intact-majority.md), and two of four chains are not most.
- **Fix:** Half of the voices are enough if all others are in one zone, or without zones on one host, and that half is in several. An earlier proof said that two elections
  could then hear no witness in common, and an independent review showed that a tie can be broken. Two such halves share a voice, and each includes one of any majority. A fixed
  deciding voice was rejected, since it may lie in the lost zone.
- **Cost:** A rollback with anchors that only the lost zone's witnesses know is noticed when they return, and not before the election.
- **Test:** `TestHalfOfTheVoicesAreEnoughOnlyWithoutOnePlace` and `TestARestartDoesWithoutTheHostThatHasHalfOfTheChains` fail without the fix.
