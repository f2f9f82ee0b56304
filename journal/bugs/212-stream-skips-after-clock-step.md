# 212. A new stream skips events if settlement's clock steps ahead before its first page

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** A stream that was opened during an outage skipped 13 of 20 promises.
- **Cause:** The fix of bug 86 went back by the blocks' times, so a step counted as time that had passed.
- **Fix:** A gap between two blocks counts for no more than the gap after it, so a step counts as one ordinary gap. The
  SDK measures the delay on the monotonic clock. A step right next to another long gap still counts in part, because a
  client of the record alone does not know the interval of blocks.
- **Cost:** A late stream starts one block earlier. After an outage of settlement, it starts about one block earlier for
  each second that it waited.
- **Test:** `TestAStreamStartsWhereItWasOpened`, which now has a step, and its counterpart in the SDK, which fail
  without the fix. The tester's script now passes.
  `TestAStreamSkipsNothingAfterTwoStepsOfSettlementsClock` is expected to fail.
- **Known issue:** A stream that is opened without `from` during an outage can skip its first events, if settlement's
  clock steps ahead right next to another step or another long gap between blocks. Give `from` if you need every event.
