# 18. A paused leader signs receipts for blocks that have sealed

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** All sequencers were paused across a seal, and 8 to 199 promises broke.
- **Cause:** The pause falls between the leader's check of the time and its writing the legs. While
  [followers deliver](../sharing.md), that lasts one hop longer.
- **Fix:** A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
  Beyond that deadline no rule can keep these promises: sealing breaks them, and waiting breaks all others too.
- **Cost:** Blocks are late during such an outage.
- **Test:** `TestAPauseOfAllSequencersInsideADecisionBreaksNoPromise`.
