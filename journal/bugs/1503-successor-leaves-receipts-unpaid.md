# 1503. A successor left valid receipts unpaid

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Claims got `pruned` if no disk had their block, and `claim_expired` after a spent fund or 2^22
  payments.
- **Cause:** What the operator's loss had left unknown was held against the user.
- **Fix:** From release 5 on, a leg whose block no disk had counts as missed. No fund or count limits the keys that were in
  use, and what the collateral cannot pay becomes a debt. From release 6 on, [the cashbook](../cashbook.md) lists every
  promise that was paid. So no payment is presumed, and no claim is refused because a lost block may have paid it.
- **Cost:** The operator pays for kept promises whose blocks it has lost. It pays a second time for an undone promise that a
  lost block had paid before release 6.
- **Test:** `TestAReceiptWhoseBlockNoDiskHadIsPaid`, `TestASuccessorOwesWhatItsCollateralCannotPay`,
  `TestAPaymentInALostBlockVoidsOnlyAsManyClaimsAsItExplains`, `TestEveryWeiKeepsItsOwnerThroughRandomRecoveries`
