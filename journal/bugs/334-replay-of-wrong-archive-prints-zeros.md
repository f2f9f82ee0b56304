# 334. `replay --archive` of a directory without an archive prints "0 broken, 0 paid", and exits 0

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The archive's parent directory was named, on a machine with no member's disk. The command printed
  the totals of the genesis.
- **Cause:** An empty list of files was taken for an archive.
- **Fix:** The command fails, and names the directory.
- **Cost:** none
- **Test:** `TestAReplayFailsOnADirectoryWithoutAnArchive`, which fails without the fix. The tester's script now passes.
