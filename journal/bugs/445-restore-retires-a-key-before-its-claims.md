# 445. After a restore, repeating `retire-signer` voids that key's lost receipts

- **State:** partly fixed
- **Found by:** an independent tester, who attacked the fix of bug 418
- **How it showed:** A key had been rotated over 600 blocks after settlement's backup. The runbook's restore repeated
  the retirement, and the claims of all 59 lost receipts were refused as invalid.
- **Cause:** A retired key binds for deadlines up to 600 blocks after its retirement. The repeated one lands at the
  backup's height, far below the lost receipts' deadlines.
- **Fix:** The runbook repeats `retire-signer` and `withdraw` only once settlement has passed the lost history's last
  block. With the retirement left out, the tester's 59 claims were paid. What is left is a stolen key, which cannot
  wait. Its honest receipts cannot be told from the thief's.
- **Cost:** The old key stays active for as long as the backup was old.
- **Test:** `TestAKeyThatIsRetiredAgainAfterARestoreBindsForItsLostReceipts` is expected to fail.
- **Known issue:** If a key is retired soon after a restore, as a stolen one must be, its lost receipts from over about
  10 minutes after the backup can no longer be claimed.
