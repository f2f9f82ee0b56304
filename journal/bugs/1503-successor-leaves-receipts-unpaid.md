# 1503. A successor left valid receipts unpaid

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** Claims got `pruned` if no disk had their block, and `claim_expired` after a spent fund or 2^22
  payments.
- **Cause:** What the operator's loss had left unknown was held against the user.
- **Fix:** From release 5 on, a leg whose block no disk had counts as missed. No fund or count limits the keys that were in
  use, and what the collateral cannot pay becomes a debt. A number that the record lacks can be claimed however late the
  succession came.
- **Cost:** The operator pays for kept promises whose blocks it has lost.
- **Test:** `TestAReceiptWhoseBlockNoDiskHadIsPaid`, `TestASuccessorOwesWhatItsCollateralCannotPay`,
  `TestAReceiptThatWasNeverStatedCanBeClaimedHoweverLateTheSuccession`
- **Limit:** If settlement blocks that no disk has awarded a beneficiary at least a promise's penalty, that promise may be
  the one that was paid. Both histories leave the same disks, so no rule pays in full and once in both, and the claim is
  refused. That holds only for as many claims as the award explains; see bug 1884. An archive prevents that. Claims end after `--claim-for`, and retired keys have the limit of bug 445.
