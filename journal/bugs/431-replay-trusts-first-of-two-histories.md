# 431. `replay` and `archive` take a lost history for the record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a restore, one member's earlier disk was among the directories. Both commands used it and
  exited 0, although the two other disks and the running network contradicted it.
- **Cause:** They skipped every copy that ended before the block that they had reached, and asked the running nodes only
  for a height.
- **Fix:** Both compare each copy's last block with the other copies, and fail if two differ. They also ask a running
  member for that block. If it has another or none, `archive` adds nothing from that copy and fails, and `replay` says
  that it has judged a lost history. `archive` also warns of a copy that it leaves out because a gap follows it. What no
  other disk or running member holds cannot be compared (bug 103).
- **Cost:** Up to 1 s for each member that does not answer, for each copy that is used.
- **Test:** `TestReplayAndArchiveRefuseDisksOfTwoHistories` and
  `TestAnArchiveIsNotUpToDateWithADiskThatTheNetworkHasLeftBehind`, which fail without the fix.
