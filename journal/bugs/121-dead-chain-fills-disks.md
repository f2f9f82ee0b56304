# 121. While one chain is down, the sequencers' `copies` log grows without bound

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** It grew by 2.7 MiB a second, until the disks were full.
- **Cause:** The log is pruned only at its start, and the dead chain's open legs held the start.
- **Fix:** A needed copy is appended again once the copies behind it are more than twice those that are needed.
- **Cost:** A few copies are written more than once.
- **Test:** `TestAnEntryThatIsNeededForEverKeepsNoLaterCopies`, which fails without the fix. The tester's script now
  passes.
