# 32. Suspending the machine, or a jump of a chain's clock, breaks promises

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A machine that ran all nodes was suspended for 5 s and 55 s, and 5,914 promises broke.
- **Cause:** The chains sealed without the legs that were on their way. A chain already waited for legs if a seal was
  over 100 ms overdue. But near a seal it looked for a pause by the monotonic clock, which shows neither a suspension
  nor a jump.
- **Fix:** The chain measures the time between its ticks by the wall clock. A suspension of the sequencers' machines
  alone is bug 18, and chains that wait for the sequencers failed for it in the same way. We could not suspend a real
  machine, so the first run was not repeated.
- **Cost:** none
- **Test:** `TestTheChainDoesNotSealRightAfterASuspensionOrAJumpOfItsClock`, which fails without the fix.
  `TestAPauseOfEveryNodeInsideADecisionBreaksNoPromise` and `TestAJumpOfTheChainsClocksInsideADecisionBreaksNoPromise`
  check both faults in the simulation. `TestASuspensionOfOnlyTheSequencersInsideADecision` is expected to fail.
- **Known issue:** Suspending the machines of all sequencers while the chains run on can break the promises that are
  being decided at that instant. They are paid.
