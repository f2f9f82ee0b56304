# 212. A new stream skips events if settlement's clock steps ahead before its first page

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A stream that was opened during an outage skipped 13 of 20 promises.
- **Cause:** The fix of bug 86 went back by the blocks' times, so a step counted as time that had passed.
- **Fix:** The clients no longer read the blocks' times. Settlement ends blocks by its monotonic clock, and never faster
  than its interval, which `keelhaul_getSettlementBlock` now states. So a late stream goes back one block for each
  interval that it has waited, and two more. An earlier fix compared each gap with the next, and missed two steps in a
  row.
- **Cost:** A late stream starts up to two blocks earlier than it must. After an outage of settlement, it starts about
  one block earlier for each second that it waited. The method's result has one more field.
- **Test:** `TestAStreamSkipsNothingAfterTwoStepsOfSettlementsClock`, which fails without the fix, and
  `TestAStreamStartsWhereItWasOpened` with its counterpart in the SDK.
  The tester's script still passes.
