# 267. `retain_for = 2592000` is taken for 2.6 milliseconds, and erases the record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a rolling restart, every node answered `pruned` for all earlier verdicts.
- **Cause:** The decoder reads a bare number as nanoseconds.
- **Fix:** Every duration under `[tuning]` must be a string with a unit.
- **Cost:** A file that gives a duration in nanoseconds is refused. `init` never wrote one.
- **Test:** `TestASettingThatWouldBeMisreadIsRefused`, which fails without the fix. The tester's script now passes.
