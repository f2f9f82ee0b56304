# 307. An oracle erases history that only it has, if the members' limits were low for a while

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The members pruned with a lowered `retain_mib` during an oracle's outage, and raised it before the
  oracle returned. It dropped 100 verdicts that no other node had.
- **Cause:** The fix of bug 294 compared the members' present limits.
- **Fix:** A member states the limits by which it last pruned, which it keeps in a file. Without that file it states
  zero, and the record is set aside.
- **Cost:** A new file, `record.pruned-by`, which is written at the first prune with new limits.
- **Test:** `TestARecordIsSetAsideIfTheMembersPrunedBeforeTheirLimitsWereRaised`, which fails without the fix. The
  tester's script now passes.
