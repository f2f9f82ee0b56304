# 124. After `log_mib` is lowered, the log stays at about 200 MiB

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `log_mib = 16` the log took 201 MiB for good.
- **Cause:** The old files of 32 MiB were recycled for ever, as segments of 4 MiB.
- **Fix:** A log removes a pruned file that is much larger than its segments, instead of recycling it.
- **Cost:** none
- **Test:** `TestALogWithSmallerSegmentsKeepsNoneOfItsLargeFiles`, which fails without the fix. The tester's script now
  passes: 33 MiB.
