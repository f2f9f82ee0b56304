# 424. A filter's poll that got no answer used up blocks, which were never reported

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the chain paused for 7 s, a poll failed, and the next one skipped blocks. The first fix only
  changed the error to `outcome_unknown`.
- **Cause:** The chain moved the filter on when it resumed, after the gateway had given up.
- **Fix:** [Filters are values](../filters-as-values.md), and only the node that answers the client moves one on, if that
  client is still there and has room.
- **Cost:** See 1342. As on Ethereum, an answer that is lost between the gateway and the client takes its changes with it,
  since a poll acknowledges nothing.
- **Test:** `TestAFilterGivesEachBlockOnceThroughAFault`, `TestAPollWhoseClientHasLeftTakesNoChanges`
