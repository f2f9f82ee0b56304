# 475. After a restore, anyone can send the lost `retire-signer` again, which voids that key's lost receipts

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 445
- **How it showed:** The operator restored settlement by the runbook, and left the retirement for later. A stranger sent
  the old transaction, which the record had shown to everyone. All 50 claims of lost receipts were refused as invalid.
- **Cause:** An operator transaction is signed over the genesis and a nonce only, and a restore takes the nonce back.
- **Fix:** An operator transaction is signed over the genesis, and a successor has another. A tag is random again, and
  names no block. See [successors](../successors.md).
- **Cost:** none
- **Test:** `TestNoOperatorTransactionOfALostHistoryActsInASuccessor`.
