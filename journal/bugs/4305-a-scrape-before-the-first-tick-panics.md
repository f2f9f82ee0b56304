# 4305. A scrape of a sequencer's metrics before its first tick panics

- **State:** fixed
- **Found by:** `TestEveryRoleComesBackOnAnyDiskAlsoAfterPruning`, once. A loop of restarts beside the bench then met it once in about 60.
- **How it showed:** A restarted sequencer never became ready, and logged nothing, because of bug 4306.
- **Cause:** Since a closed chain names its cause, its slot asks whether settlement's status is stale. With no status, that held only because
  the time since the last was long. Before the first tick, the sequencer's time is zero too.
- **Fix:** A view without a status is stale.
- **Test:** `TestAViewWithoutAStatusIsStaleEvenBeforeTheFirstTick`
