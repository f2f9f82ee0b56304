# 981. A follower that was paused gives an early permit for a block that has sealed

- **State:** fixed
- **Found by:** the simulation of whole nodes, with seed 376 at `012b2e0a`, under the race detector
- **How it showed:** A follower was paused, and the leader was cut off 0.6 ms after a request. The follower returned, won the
  election, and promised that request a block that had sealed half a second before. Nobody held the receipt, and it was paid.
- **Cause:** Only the paused follower's socket had the entry, so no sequencer asked the chain to hold its seal. The follower timed
  its early permit from when it read the question. We inferred that from the election's outcome, and the test reproduces it.
  Our first traces misled us, because the seed told another story in a build with prints and without the race detector.
- **Fix:** At first a follower gave no early permit for a question that might have waited in its socket. Early permits have since been
  deleted. See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** One more round trip for each receipt.
- **Test:** `TestALeaderDecidesNothingWithoutAPermit` and `TestAPauseOfAllSequencersInsideADecisionBreaksNoPromise`.
