# 266. Setting `retain_mib` to the largest number erases all history

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a rolling restart, every node answered `pruned` for all earlier verdicts.
- **Cause:** The number of bytes overflowed, and was negative.
- **Fix:** `retain_mib`, `log_mib` and `chain_mib_per_second` are refused above 2^40.
- **Cost:** none
- **Test:** `TestASettingThatWouldBeMisreadIsRefused`, which fails without the fix. The tester's script now passes.
