# 5061. The repeat of a `collateral` command exits with 1 if its signer fails

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `collateral withdraw 5` exited with 3, and took effect. At the repeat the remote signer was locked, and the command exited
  with 1 and named no flags. A run anew withdrew 10 ether in all.
- **Cause:** Only a few failures of a repeat were kept unknown, each where it arose.
- **Fix:** With `--nonce`, a failure to load the network, to sign or to be accepted exits with 3 and names the flags, unless the members'
  refusal rules out every copy. So does a malformed repeat of a user's `withdraw` that has a tag or a hash.
- **Cost:** A first run that names its own nonce, and is refused, exits with 3 too, as a payout's does.
- **Test:** `TestTheRepeatOfAnOperatorTransactionFailsForGoodOnlyIfItsNonceIsTaken` and `TestAMalformedRepeatOfAWithdrawalSaysNothingOfTheEarlierRun`,
  which fail without the fix.
