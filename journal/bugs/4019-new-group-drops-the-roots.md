# 4019. A new group drops the members' `record-roots`, and so ends the late claims before an archive's gap

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An archive returned after a new group was made. A late claim of one of its blocks got `outcome_unknown` for ever.
- **Cause:** `recover` wrote only blocks and a checkpoint, and an archive asked only the members for roots.
- **Fix:** A new member gets the roots of its blocks, and those that most of the surviving disks have. A backup has the roots of pruned blocks. An
  archive asks the other oracles after the members.
- **Cost:** Up to 64 MiB more in a backup.
- **Test:** `TestANewGroupKeepsTheRootsOfPrunedBlocks`.
