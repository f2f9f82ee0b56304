# 1417. With a long election timeout, one silent leader broke promises

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** With `election = "2s"`, 12 of 38 pauses of the leader left promises for blocks that had sealed.
- **Cause:** A chain held back its seal only once a follower asked for that, after most of the timeout.
- **Fix:** A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** Blocks are late during such an outage.
- **Test:** `TestABlockWaitsForSilentSequencers`.
