# 123. Lowering `log_mib` does not bring back sequencers whose disks are full

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Five restarts in a row ended in "no space left on device".
- **Cause:** The log was pruned only after a new checkpoint, which needs space.
- **Fix:** A start prunes what the limit does not allow and the stored checkpoint does not need, and frees those files
  at once (`Files.Shrink`).
- **Cost:** none
- **Test:** `TestAStartFreesWhatALoweredLimitMakesSurplus`, which fails without the fix. The tester's script now passes.
