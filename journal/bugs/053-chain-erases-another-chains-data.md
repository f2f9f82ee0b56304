# 53. A chain that is started with another chain's `--data` erases that chain's history

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** quay was started on ferrow's directory, and deleted its log at once.
- **Cause:** A data directory named a role and a genesis, but no node. A chain erased whatever it could not restore.
- **Fix:** Every node marks its directory with its name once it has accepted the data, and refuses a directory with
  another name. A chain also refuses blocks of another chain, which covers directories from before the mark.
- **Cost:** An empty file `NAME.node` in each data directory.
- **Test:** `TestADataDirectoryBelongsToTheNodeThatFirstRanOnIt` and
  `TestAChainRefusesADiskThatItDoesNotUnderstandAndLeavesItAlone`, which fail without the fix. The tester's script now
  passes.
