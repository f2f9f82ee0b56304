# 190. `replay` and `archive` take another network's disk without a warning

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `--data` naming another network's member, `replay --archive` printed old totals and `archive`
  saved the wrong record. Both exited 0.
- **Cause:** Neither compared the directory with the genesis, and a replay read nothing of a copy that ends within its
  archive.
- **Fix:** Both refuse an empty `record` directory, and a directory that a node of another genesis has claimed. A replay
  also compares each copy's last block with the archive. A bare copy of a record is known by its block 1, or by an empty
  file among its blocks that names the genesis. A store makes that file before it can prune, and does not open a record
  that names another. A pruned, bare copy without the file is refused.
- **Cost:** A pruned, bare copy from an earlier version is refused until the operator creates the file that the error
  names.
- **Test:** `TestAnotherNetworksRecordIsRefused`, `TestAnEmptyRecordDirectoryIsNoRecord` and
  `TestAPrunedBareCopyOfAnotherNetworksRecordIsRefused`, which fail without the fix. The tester's script now passes.
