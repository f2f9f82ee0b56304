# 1802. Blocks that release 4 pruned after a downgrade counted as lost

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** After the second upgrade, members and oracles reported missing blocks, and answered `unavailable` for pruned verdicts.
- **Cause:** Release 4 pruned without moving the mark of bug 1316.
- **Fix:** The mark's name ends as an index's does. Release 4 removes such a file at its start, and the next upgrade writes a new one.
- **Cost:** None.
- **Test:** `TestALostMarkLeavesTheKnownStartOrElseTheFirstSegment`.
