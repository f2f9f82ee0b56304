# 4990. The test of a joined chain hangs if its engine reports damage late

- **State:** fixed
- **Found by:** [an independent check](../runs/review-of-the-later-fixes-of-release-7.md)
- **How it showed:** In one run of two, a node stayed "not caught up" in the round after its engine was garbled. It had logged the damage just as that round ended.
- **Cause:** A node is not ready from such a report until its engine restarts, as G24 says. The test restarted the engine only within the round of the damage.
- **Fix:** It does so in any round, until that engine is wiped. No other node gets a restart.
- **Cost:** None.
- **Test:** `TestAJoinedChainKeepsItsHistoryThroughFaultsAndLeaves`. The late report cannot be forced, so the failure was not repeated.
