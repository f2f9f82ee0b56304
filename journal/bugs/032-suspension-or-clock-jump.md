# 32. Suspending the machine, or a jump of a chain's clock, breaks promises

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A machine that ran all nodes was suspended for 5 s and 55 s, and 5,914 promises broke.
- **Cause:** The chains sealed without the legs that were on their way. A chain already waited for legs if a seal was
  over 100 ms overdue. But near a seal it looked for a pause by the monotonic clock, which shows neither a suspension
  nor a jump.
- **Fix:** No clock alone makes a chain seal. A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md). We could not suspend a real machine.
- **Cost:** Blocks are late during such an outage.
- **Test:** `TestAPauseOfAllSequencersInsideADecisionBreaksNoPromise`, `TestAPauseOfEveryNodeInsideADecisionBreaksNoPromise` and
  `TestAJumpOfTheChainsClocksInsideADecisionBreaksNoPromise`.
