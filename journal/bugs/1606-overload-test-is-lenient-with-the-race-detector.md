# 1606. With the race detector, the test of overload passes though the queue never refuses

- **State:** open
- **Found by:** an independent review of the tests
- **Kind:** weak test
- **Known issue:** Overload is judged loosely under the race detector.
- **No test:** It is a weakness of a test.
- **How it showed:** `TestInOverloadTheFloodIsRefusedAndOthersAreServed` then counts a refusal by any stage. After
  failures, its blocks and its flood were changed too.
- **Cause:** Under the detector, parsing can be so slow that no queue forms.
- **Fix:** None. A second run, without the detector, demands the queue's refusal, and `make test` has that run.
  An independent check found no other allowance in the test. A second test was built and dropped: it paused all
  sequencers during the same flood, so that a queue would form at any speed of parsing. In three runs of three, without the
  detector, it counted no refusal by the queue. The cause was not traced.
- **What remains:** No test on real processes shows the gateway's queue refusing a flood under the race detector.
