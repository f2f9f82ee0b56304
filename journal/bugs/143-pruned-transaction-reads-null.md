# 143. The receipt of a final transaction turns from `pruned` to null

- **State:** limit
- **Found by:** an independent tester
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
- **Test:** `TestAPrunedTransactionIsNeverDenied`, `TestAChainDeniesNothingOnceEveryIndexIsLost`,
  `TestASendersLatestPaymentOutlivesItsBlockAndTheChainsDisk` and
  `TestAResendOfAPrunedTransactionIsNotToldThatItsNonceIsTooLow`. For an older resend,
  `TestNobodyIsToldThatAnotherTransactionHasANonceFromBeyondTheIndex`.
  `TestALargerIndexReachesFurtherBackAndEachSaysHowFar`.
- **Later:** Once a chain's index has dropped blocks, a gateway asks the oracles before it answers null, and says `pruned` if one of them, such as
  an archive, shows the transaction in such a block. A null then costs two more reads of the chain, and a search of the record unless the leg is in an open block.
  `TestAReceiptBeyondTheChainsIndexIsNotNullWhileAnArchiveKnowsIt` shows it.
- **Why it is a limit:** Every disk has a bound, and by the count above no bounded index tells all old hashes from new ones. The operator sets
  that bound with `index_mib`, and can make it last for years. An index knows how far back it reaches, and look-ups that
  need more say so. Only Ethereum's own methods have no room for that, and answer null.
