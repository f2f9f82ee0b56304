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
  detector, it counted no refusal by the queue. The likely cause is that a leader's longest pause does not count as overload.
  A [third](../overload-under-the-race-detector.patch) drops the allowance, and puts the gateway 800 ms from the other nodes, so that it
  forwards little on any machine. On five cores it passed four times, in 17 to 70 s of the 90 that a step may take, and a fifth run was cut short.
  In spells of 25 s nearly all of the flood that was parsed got `outcome_unknown`, for no known cause. It could fail by chance, and was not taken.
- **What remains:** No test on real processes shows the gateway's queue refusing a flood under the race detector.
