# 19. Promises are born broken after a leader dies in a stall, or all die

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** All disks stalled for 4 s, and the leader was killed after 3 s. Repeats then got receipts for
  sealed blocks.
- **Cause:** A successor had to assume that a dead leader had signed every entry that it left.
- **Fix:** Permits let a successor place anew what nobody can have decided. The other entries keep their blocks.
  A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
  Beyond that deadline no rule can keep these promises: sealing breaks them, and waiting breaks all others too.
- **Cost:** Blocks are late during such an outage.
- **Test:** `TestWhatADeadLeaderHadNoPermitForIsPlacedAnew`, `TestTheDeathOfAllSequencersInsideADecisionBreaksNoPromise` and `TestStalls`.
