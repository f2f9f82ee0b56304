# 140. An oracle or member that once cannot open `fold.checkpoint` erases its record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One start with a wrong permission erased all blocks. On all three members at once, it lost the
  network.
- **Cause:** Every error in reading the checkpoint counted as damage.
- **Fix:** That of [bug 49](049-upgrade-erases-record.md): the node stops with the error, and changes nothing.
- **Cost:** none
- **Test:** `TestADiskThatIsNotUnderstoodIsRefusedAndLeftAlone`, which fails without the fix. The tester's script now
  passes.
