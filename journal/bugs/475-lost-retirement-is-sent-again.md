# 475. After a restore, anyone can send the lost `retire-signer` again, which voids that key's lost receipts

- **State:** partly fixed
- **Found by:** an independent tester, who attacked the fix of bug 445
- **How it showed:** The operator restored settlement by the runbook, and left the retirement for later. A stranger sent
  the old transaction, which the record had shown to everyone. All 50 claims of lost receipts were refused as invalid.
- **Cause:** An operator transaction is signed over the genesis and a nonce only, and a restore takes the nonce back.
- **Fix:** A command's tag, which is signed, names the settlement block that the command saw. A member takes the
  transaction only once it has that block, so a retirement or a withdrawal acts no sooner than it first did. The rules
  are unchanged. A transaction that is signed already, or has no tag, names no block, so no member can tell its age.
- **Cost:** A tag has 30 random bits instead of 63. A tool that draws its own tags must make them odd, as earlier
  versions did, or name a block. Members of earlier versions do not make the check.
- **Test:** `TestAnOperatorTransactionOfALostHistoryWaitsForItsBlock` fails without the fix. Its last case, with an odd
  tag, is expected to fail.
- **Known issue:** After a restore, anyone can send a lost `retire-signer` or `withdraw` again too early, if an earlier
  version signed it, or it was given `--nonce` without `--tag`.
