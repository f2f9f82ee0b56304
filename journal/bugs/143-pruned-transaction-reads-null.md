# 143. The receipt of a final transaction turns from `pruned` to null

- **State:** open
- **Found by:** an independent tester
- **How it showed:** Past the limits of retention, `eth_getTransactionReceipt` gave the receipt, then `pruned`, and then
  null.
- **Cause:** A chain forgets the hashes of pruned blocks, and answers null for a hash that it does not know.
- **Fix:** None is possible within `retain_mib`. Telling a pruned hash from one that was never included takes some bits
  for every transaction since the genesis, so any bounded index or filter only puts the wrong answer off. A chain with
  bounded space must therefore give one answer for both. The other answer was tried: `pruned` for every hash that is in
  no retained or open block. The test with an unchanged viem then failed. A transaction with a spent nonce got
  `outcome_unknown` in place of "nonce too low", and would get it at every repeat, because the gateway needs null to
  tell that another transaction spent the nonce. Both clients need it for the same question. That breaks plain use on
  every chain that has ever pruned, so it was undone. Ethereum's nodes answer null beyond their index too.
- **Cost:** none
- **Test:** `TestAPrunedTransactionIsNeverDenied`, which is expected to fail.
- **Known issue:** Once a chain has pruned a block, a look-up of one of its transactions by hash may answer null, as if
  it had never been included. Check the sender's nonce before you pay again.
