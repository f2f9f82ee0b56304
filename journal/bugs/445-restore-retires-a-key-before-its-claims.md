# 445. After a restore, repeating `retire-signer` voids that key's lost receipts

- **State:** limit
- **Found by:** an independent tester, who attacked the fix of bug 418
- **How it showed:** A key had been rotated over 600 blocks after settlement's backup. The runbook's restore repeated
  the retirement, and the claims of all 59 lost receipts were refused as invalid.
- **Cause:** A retired key binds for deadlines up to 600 blocks after its retirement. The repeated one lands at the
  backup's height, far below the lost receipts' deadlines.
- **Fix:** A successor has new signers, so no old key has to be retired. The old keys bind for their receipts until the
  window for old claims closes. See [successors](../successors.md).
- **Cost:** none
- **Test:** `TestASuccessorPaysTheReceiptOfAKeyThatOnlyALostBlockAdded` and
  `TestASuccessorRefusesTheOldReceiptsThatDoNotBind`.
- **Limit:** A successor cannot tell a thief's receipts from the honest ones of the same key, whose signatures are alike.
  Take a lost receipt that the sequencers signed, and the same receipt signed by a thief afterwards: the disks and the claims are the same.
  `--fund` bounds what both are paid. It binds only keys that were replaced without a note, retired by the record or by `notes.json`, or
  named with `--stolen`, so a thief cannot use up what the holders of other receipts are owed. See
  `TestAThiefCannotUseUpWhatTheHoldersOfOtherKeysReceiptsAreOwed` and `TestAKeyWhoseRetirementIsLostMakesNoDebts`.
