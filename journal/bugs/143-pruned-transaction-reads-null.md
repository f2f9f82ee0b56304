# 143. The receipt of a final transaction turns from `pruned` to null

- **State:** partly fixed
- **Found by:** an independent tester
- **Kind:** wrong answer
- **Known issue:** A transaction that is older than the index of pruned blocks reads as null (G40).
- **How it showed:** Past the limits of retention, or after the chain lost its disk, `eth_getTransactionReceipt` gave null.
- **Cause:** A chain forgets the hashes of pruned blocks, and answered null for any hash that it did not know.
- **Fix:** A chain and the members keep [the index](../pruned-index.md) of pruned blocks, which knows its gaps, and each
  sender's latest final payment ([the copies](../copies.md#pruned-transactions)). So a lost disk changes no answer. That
  moves the horizon, which nothing can remove. `pruned` for every unknown hash was tried: a transaction with a stale
  nonce never got "nonce too low", which breaks plain use (G43). Never dropping the index was tried too, and works, but
  takes 38 GB a day at full load, against G42. No encoding avoids the growth: a filter of m bits for n hashes takes a
  share of at least 2^(-m/n) of all other hashes for pruned. Ethereum's nodes answer null beyond their index too. A
  resend also names its sender and nonce. So once the index has dropped blocks, a wallet gets "nonce too low" only if
  that nonce is of the sender's latest payment, or was spent in the last 128 blocks. Otherwise it gets `pruned`, unless
  the record knows better.
- **Cost:** An eighth of `retain_mib` on a chain's disk and in each copy, and 8 bytes for each account. On such a chain,
  a new transaction whose nonce is both two behind and older than 128 blocks gets `pruned` too.
- **Why it is no limit:** The argument shows only that a fix needs a disk that grows, which is a cost.
- **Test:** `TestAPrunedTransactionIsNeverDenied`, `TestAChainDeniesNothingOnceEveryIndexIsLost`,
  `TestASendersLatestPaymentOutlivesItsBlockAndTheChainsDisk` and
  `TestAResendOfAPrunedTransactionIsNotToldThatItsNonceIsTooLow`. For an older resend,
  `TestNobodyIsToldThatAnotherTransactionHasANonceFromBeyondTheIndex`.
  `TestATransactionBeyondTheHorizonIsNotDenied` is expected to fail.
- **Still open:** A look-up by hash reaches back 10,000 of a chain's transactions for each MiB of `retain_mib`, but at most
  about 60 times as long as its blocks are retained. An older transaction reads as null.
