# 1503. A successor left valid receipts unpaid

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A successor may count a lost block's penalty towards another claim, or pay it again (G1).
- **No test:** None is written yet.
- **Why it is no limit:** The proof holds only while a chain can hold a payout without the ledger that made it.
- **How it showed:** Claims got `pruned` if no disk had their block, and `claim_expired` after a spent fund or 2^22
  payments.
- **Cause:** What the operator's loss had left unknown was held against the user.
- **Fix:** From release 5 on, a leg whose block no disk had counts as missed. No fund or count limits the keys that were in
  use, and what the collateral cannot pay becomes a debt. A number that the record lacks can be claimed however late the
  succession came.
- **Cost:** The operator pays for kept promises whose blocks it has lost.
- **Test:** `TestAReceiptWhoseBlockNoDiskHadIsPaid`, `TestASuccessorOwesWhatItsCollateralCannotPay`,
  `TestAReceiptThatWasNeverStatedCanBeClaimedHoweverLateTheSuccession`
- **Limit:** Nothing shows which promises were paid by settlement blocks that no disk has. Different histories leave the same
  disks, so no rule pays in full and once in all. What a beneficiary has certainly got counts towards its undone promises, though it may
  have been for others. What is in doubt is paid again. See bugs 2006 and 2007. An archive prevents both. Claims end after
  `--claim-for`, and retired keys have the limit of bug 445.
