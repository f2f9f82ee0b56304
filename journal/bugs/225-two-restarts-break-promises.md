# 225. Promises are born broken when a majority of the sequencers restarts

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One follower was dead, and the leader was killed 0.2 s into a stall of its disk. Both restarted
  after a seal, and the third sequencer ran throughout. 8 to 272 requests then got promises for sealed blocks. With the
  follower paused instead, up to 8 did.
- **Cause:** That of bug 19. A restarted replica has forgotten its permits, and answers as if it had permitted all that
  was in flight. A successor needs the answers of a majority, so permits are lost as soon as a majority restarts. A
  paused follower keeps its permits, but then nobody can deliver the last permitted entries before the seal.
- **Fix:** A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md). Two attempts to keep permits across a restart had given one sequence number
  to two promises; see [permits.md](../permits.md).
  Beyond that deadline no rule can keep these promises: sealing breaks them, and waiting breaks all others too.
- **Cost:** Blocks are late during such an outage.
- **Test:** `TestTheDeathOfTheLeaderAndAFollowerKeepsTheBlocksOfPromisesInFlight` and
  `TestTheDeathOfAllSequencersInsideADecisionBreaksNoPromise`.
