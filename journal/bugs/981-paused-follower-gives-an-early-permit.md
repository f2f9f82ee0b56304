# 981. A follower that was paused gives an early permit for a block that has sealed

- **State:** fixed
- **Found by:** the simulation of whole nodes, with seed 376 at `012b2e0a`, under the race detector
- **How it showed:** A follower was paused, and the leader was cut off 0.6 ms after a request. The follower returned, won the
  election, and promised that request a block that had sealed half a second before. Nobody held the receipt, and it was paid.
- **Cause:** Only the paused follower's socket had the entry, so no sequencer asked the chain to hold its seal. The follower timed
  its early permit from when it read the question. We inferred that from the election's outcome, and the test reproduces it.
  Our first traces misled us, because the seed told another story in a build with prints and without the race detector.
- **Fix:** After a silence of 100 ms, a follower gives an early permit only for a question that echoes one of its later envelopes.
  The first fix gave none for 100 ms instead. An independent review broke that in the test, with a follower that needs longer
  to read its socket. On real processes at 500 requests a second, it then paused both followers and the leader 26 times, and woke
  the followers first. Two of 58,872 promises broke, in one round, and were paid. That fits
  [bug 18](018-paused-leader-signs-for-sealed-blocks.md), since an ordinary permit is still given for an old question. It was not traced.
- **Cost:** One more round trip for the requests of the first round trip after a silence, or in a new term.
- **Test:** `TestAnEntryThatWaitedInAPausedFollowersSocketIsPlacedAnew`
