# 110. A silent source of a checkpoint stops service for over 5 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The new leader needed a follower that waited 5 s for a dead transfer.
- **Cause:** A fetch could not be cancelled, and a silent follower could be chosen as its source.
- **Fix:** A fetch is cancelled once both the source and the transfer have been silent for two election timeouts, and no
  silent follower is chosen. A follower whose disk is too full for the checkpoint now stops instead of fetching for
  ever; that has no test.
- **Cost:** none
- **Test:** `TestAFetchIsCancelledOnlyOnceItsSourceFallsSilent`, which fails without the fix. The tester's script now
  passes, with a gap of 0.9 s.
