# 487. A newer disk that is put back while settlement waits loses its later blocks

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 473
- **How it showed:** Settlement waited with `making no blocks`, on a damaged backup. One member was started on a much
  newer disk, while the others ran. They fetched a part of its blocks, and wrote others in the place of the rest.
- **Cause:** The leader waited only for the backup's last block, and went on as soon as its fetch had passed that.
- **Fix:** While a member waits, it also waits for all that the source of its fetch has. The runbook says to stop all
  members for that step, so that the election counts the disk.
- **Cost:** none
- **Test:** `TestAWaitingLeaderGoesOnOnlyFromTheEndOfADiskThatIsPutBack`, which fails if the wait is not extended. The
  tester's script passes.
