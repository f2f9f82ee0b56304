# 487. A newer disk that is put back while settlement waits loses its later blocks

- **State:** fixed
- **Found by:** an independent tester suspected it while attacking the fix of bug 473
- **How it showed:** In a unit test, a leader waited for block 3, and its fetch from a newer disk with 10 blocks broke
  off at block 6. It then ended blocks in the place of final ones.
- **Cause:** The leader waited only for the backup's last block, and went on as soon as its fetch had passed that.
- **Fix:** While a member waits, it also waits for all that the source of its fetch has. The runbook says to stop all
  members for that step, so that the election counts the disk.
- **Cost:** none
- **Test:** `TestAWaitingLeaderGoesOnOnlyFromTheEndOfADiskThatIsPutBack`, which fails if the wait is not extended. The
  tester's script passed in one run with the fix, and in one without it. In both, the member on that disk stopped,
  because the running members' log contradicted its own.
