# 1342. With a standby, a filter was called forgotten while its node was only slow

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** viem made the filter again, and lost about 15 of 39 events.
- **Cause:** One node had the filter, and the other's denial replaced its silence.
- **Fix:** [Filters are values](../filters-as-values.md), of which both nodes and the gateway have a copy. A filter is
  denied only if no running node can have it.
- **Cost:** Up to three rounds of calls for a poll, and 0.5 s more while one node is silent.
  After a restart of a lone node, one poll gets `outcome_unknown`; see 1781.
- **Test:** `TestAFilterGivesEachBlockOnceThroughAFault`, `TestAFilterIsDeniedOnlyIfNoRunningNodeCanHaveIt`
