# 143. The receipt of a final transaction turns from `pruned` to null

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** Past the limits of retention, `eth_getTransactionReceipt` gave the receipt, then `pruned`, and then
  null.
- **Cause:** A chain forgets the hashes of pruned blocks, and answers null for a hash that it does not know.
- **Fix:** A chain keeps an index of pruned blocks on disk, and each sender's latest final payment with its accounts
  ([the copies](../copies.md#pruned-transactions)). That moves the horizon, which nothing can remove.
  A chain can answer a hash that it does not hold in three ways, and each breaks a promise.
  (1) Null for all is this bug. (2) `pruned` for all was tried. The test with an unchanged viem then failed (G43): a
  transaction with a spent nonce got `outcome_unknown` in place of "nonce too low", at every repeat. And ethers ends its
  process on such an error (bug 330). That breaks plain use on every chain that has ever pruned. (3) Telling the two
  apart needs a memory of every transaction since the genesis. That was tried by never dropping the index, and the test
  below passed. But the index takes 11 bytes a transaction, which is 38 GB a day at full load, against G42. No encoding
  avoids the growth: a filter of m bits for n hashes takes a share of at least 2^(-m/n) of all other hashes for pruned,
  so one of a fixed size turns into (2). Nor would a disk without bound do. A chain that loses its disk is rebuilt from
  the other nodes, which have pruned those blocks too, and it is then left with (1) or (2). Ethereum's nodes answer null
  beyond their index too. A wallet's resend of such a transaction gets "nonce too low" for the same reason, once the
  leader has forgotten its promise (see bug 426). The leader never finds a bundle by its leg. With `retain_mib = 1`, the
  resend of a leg got `outcome_unknown` from 9 s on, and "nonce too low" from 29 s on. For resends, a narrower form of
  (2) was tried on the real system: `outcome_unknown` only if the chain has pruned, and the nonce was already spent in
  the oldest state that it serves. The resend of a pruned payment then got that answer. But so did every new
  transaction with a stale nonce, at every repeat, so viem never got the "nonce too low" with which a wallet corrects
  its nonce. That is plain use (G43), so the attempt was dropped.
- **Cost:** An eighth of `retain_mib` on a chain's disk, and 8 bytes for each account.
- **Test:** `TestAPrunedTransactionIsNeverDenied`, `TestASendersLatestPaymentOutlivesItsBlockAndTheChainsDisk` and
  `TestAResendOfAPrunedTransactionIsNotToldThatItsNonceIsTooLow`.
- **Limit:** A look-up by hash reaches back 10,000 of a chain's transactions for each MiB of `retain_mib`, but at most
  about 60 times as long as its blocks are retained. After the loss of the chain's disk it reaches only the retained
  blocks. An older transaction reads as null, and its resend gets "nonce too low", unless it is its sender's latest.
