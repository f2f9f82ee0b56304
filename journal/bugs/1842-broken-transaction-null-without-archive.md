# 1842. A broken transaction reads as null while the archive oracle is away

- **State:** open
- **Found by:** an independent check
- **How it showed:** Only the archive had the promise. While it restarted, `eth_getTransactionByHash` gave null, and not
  `promise_broken`. The transaction is in no block, and `keelhaul_getTransactionStatus` says `unavailable`.
- **Cause:** `PromisedBlock` ignores that an oracle with more of the record may be away.
- **Fix:** None is made. A gateway cannot tell an absent archive from any other absent oracle (1751). So to fail then would hold up
  wallets' look-ups of unknown hashes whenever one oracle of a pruned network is down.
- **Test:** `TestABrokenTransactionIsNotNullWhileItsArchiveIsAway`, which is expected to fail.
