# 365. A member's newer disk that is put back after a restore destroys the only copy of the lost blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Settlement had gone back to a backup, and had since reached a later term. A member was started on
  its earlier disk, with 35 blocks. Afterwards that disk was damaged from block 19 on, and the member blamed the
  hardware.
- **Cause:** A stored block refers to bytes in the Raft log's files. After a restart, a member knows only the entries up
  to its checkpoint to be committed, so it let the leader replace the later ones, before the records were compared.
- **Fix:** Before a member drops entries, it checks that no stored block refers to them. If one does, it stops with its
  disk as it was, and says that the disk holds a history that the others gave up.
- **Cost:** none
- **Test:** `TestAnEntryThatAnotherLogRefersToIsNeverReplaced`, which fails without the fix.
