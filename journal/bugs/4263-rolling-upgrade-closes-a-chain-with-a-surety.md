# 4263. A rolling upgrade refuses requests on chains with a surety

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** While the members ran release 6, a restarted sequencer got the lead, and gave `chain_lagging` for two blocks.
- **Cause:** Beside such members, the fix of bug 4012 infers a silence from a book that is behind the status. A follower that caught up did
  so too.
- **Fix:** Only a leader whose book is complete infers it.
- **Cost:** None.
- **Test:** `TestAReplicaThatCatchesUpTakesThatForNoOutage`.
