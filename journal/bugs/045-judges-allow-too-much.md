# 45. The judges allowed more than the documents promise

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The schedules allowed 16 s after an outage, 20 s to catch up, and any break from 8 s before a fault
  to 10 s after. The audit allowed 3 s after a stall.
- **Cause:** The limits had been set from early runs, and not from the guarantees.
- **Fix:** Service must be back 3 s after the last replica, a sequencer must be trusted within 6 s, and a break is
  excused from 7 s before a fault, which is how far ahead a block can be, to 1 s after it. The audit allows 1 s after a
  stall, plus the 250 ms between its observations.
- **Cost:** A history has a new kind of observation, `Stall`.
- **Test:** `TestEvidenceAtTheLimitsPasses`, `TestDoctoredEvidenceFailsEachScheduleRule` and
  `TestPlantedViolationsAreCaught` have cases on both sides of each limit. An independent tester read the change. The
  schedules were [played later](../runs/schedules-after-the-fixes.md), and missed two limits.
