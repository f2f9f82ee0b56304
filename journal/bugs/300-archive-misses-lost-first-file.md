# 300. `keelhaul archive` does not miss its first file once the members have pruned block 1

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the archive's first file deleted, the command exited 0, while the members still held that
  file's later blocks.
- **Cause:** The fix of bug 275 looked for a missing first file only while the members held block 1.
- **Fix:** The command fails whenever the members hold blocks from before the archive's first.
- **Cost:** If a later run is given a member with older blocks than the first run saw, it fails in the same way until
  they are pruned. It still adds the new blocks.
- **Test:** `TestAnArchiveMissesItsFirstFileAfterTheMembersHavePrunedAPartOfIt`, which fails without the fix. The
  tester's script now passes.
