# 1842. A broken transaction reads as null while the archive oracle is away

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Only the archive had the promise. While it restarted, `eth_getTransactionByHash` gave null, and not
  `promise_broken`. The transaction is in no block, and `keelhaul_getTransactionStatus` says `unavailable`.
- **Cause:** `PromisedBlock` ignores that an oracle with more of the record may be away.
- **Fix:** The look-up waits for such an oracle, as it does for a chain. Since the fix of bug 1751, an absent oracle
  that prunes holds up nothing.
- **Test:** `TestABrokenTransactionIsNotNullWhileItsArchiveIsAway`, which fails without the fix.
- **Cost:** While the archive of a pruned network is away, `eth_getTransactionByHash` of an unknown hash waits. Polls
  for receipts do not.
