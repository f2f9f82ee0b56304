# 17. Receipts that clients hold break when all sequencers vanish

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The leader's legs did not reach the chains, and then all sequencers were killed. 5 to 63 receipts
  that clients held broke.
- **Cause:** The leader signed once the legs were in its socket, or even 256 KiB behind.
- **Fix:** A chain acknowledges new legs at once, and the leader signs only when the chains have the legs, from
  whichever replica. It does not wait for a chain that no replica reaches within `silence_limit`, because one signature
  covers all chains and G26 would break; see [permits.md](../permits.md).
- **Cost:** A round trip to the slowest healthy chain for each receipt, with the 5 ms for which a chain lets legs
  gather. When a chain fails, all receipts wait once for about 100 ms. The wire has a new message. A slightly slow
  chain delays the receipts of all others (bug 226).
- **Test:** `TestAReceiptIsSignedOnlyOnceItsChainHasTheLegs`, which fails without the fix.
  `TestASilentChainIsNotWaitedFor` is expected to fail. The tester's script now passes.
- **Known issue:** If all sequencers vanish while a chain is more than 80 ms behind in receiving legs, receipts for that
  chain can break. They are paid.
