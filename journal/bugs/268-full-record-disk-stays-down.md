# 268. Lowering `retain_mib` does not bring back a member or an oracle whose disk is full

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** About 90 starts in a row ended in "no space left on device".
- **Cause:** The record was pruned only after new blocks and a new checkpoint, which need space. Bug 123 was the same in
  the Raft log.
- **Fix:** A start prunes what the limit does not allow and the saved checkpoint does not need, and frees those files at
  once. So does a chain's (bug 269).
- **Cost:** none
- **Test:** `TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus`, in `internal/oracle/verdictstore`, which fails
  without the fix. The tester's script now passes.
