# 1312. A successor said "the fund is spent" while its escrow was full

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 16 of 20 claims got `claim_expired` beside an escrow of 500 ether.
- **Cause:** The fund was taken from the ledger before that had been reconciled with the chains.
- **Fix:** The fund and the plan use the reconciled ledger, and no fund limits the keys that were in use.
- **Cost:** None.
- **Test:** `TestASuccessorOwesWhatItsCollateralCannotPay`
