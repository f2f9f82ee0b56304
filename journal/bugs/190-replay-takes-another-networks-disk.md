# 190. `replay` and `archive` take another network's disk without a warning

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** With `--data` naming another network's member, `replay --archive` printed old totals and `archive`
  saved the wrong record. Both exited 0.
- **Cause:** Neither compared the directory with the genesis, and a replay read nothing of a copy that ends within its
  archive.
- **Fix:** Both refuse an empty `record` directory, and a directory that a node of another genesis has claimed. A bare
  copy of a record is known by its block 1, and a replay also compares each copy's last block with the archive. A
  pruned, bare copy does not name its network, so it can still start a new archive, with the warning that this cannot be
  replayed.
- **Cost:** A bare copy is opened twice.
- **Test:** `TestAnotherNetworksRecordIsRefused` and `TestAnEmptyRecordDirectoryIsNoRecord`, which fail without the fix.
  The tester's script now passes.
  `TestAPrunedBareCopyOfAnotherNetworksRecordIsRefused` is expected to fail.
- **Known issue:** A pruned copy of only a `record` directory does not name its network, so `keelhaul archive` can start
  a new archive from another network's copy. Copy the member's whole data directory.
