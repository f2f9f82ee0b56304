# 210. After pruning, a resend says that a payment that was made was never included

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The resend ended in `nonce_too_low`, and the payee had the ether.
- **Cause:** The fix of bug 82 took a used nonce and a null receipt as proof of another transaction, but a chain answers
  null for what it has pruned (bug 143).
- **Fix:** Both clients also read the chain's earliest block. They give `nonce_too_low` only if nothing is pruned, or if
  their own pipeline first sent the transactions at least a minute after that block. Otherwise they end in
  `outcome_unknown`, and say why.
- **Cost:** On a chain that has pruned, a transaction that was signed elsewhere and whose nonce another has used ends in
  `outcome_unknown` for good. The minute assumes that the client's clock is no further ahead than that.
- **Test:** `TestANullReceiptProvesNothingIfTheChainMayHavePrunedTheTransaction` and its counterpart in the SDK, which
  fail without the fix. The tester's script now passes.
