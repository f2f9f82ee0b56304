# 17. Receipts that clients hold break when all sequencers vanish

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The leader's legs did not reach the chains, and then all sequencers were killed. 5 to 63 receipts
  that clients held broke.
- **Cause:** The leader signed once the legs were in its socket, or even 256 KiB behind.
- **Fix:** A chain acknowledges new legs at once, and a receipt leaves only when its chains have the legs, from
  whichever replica. Since the fix of bug 226, only the receipts that name a slow chain wait for it, so they wait for up
  to `lag_limit` instead of `silence_limit`. A chain that is further behind, or down, gets no new promises, and its last
  receipts are not held back; [permits.md](../permits.md) says why, and why chains cannot wait for the sequencers
  instead.
- **Cost:** A round trip to its chains for each receipt, with the 5 ms for which a chain lets legs gather. When a chain
  falls silent, its last receipts wait for 300 ms. The wire has a new message.
- **Test:** `TestAReceiptIsSignedOnlyOnceItsChainHasTheLegs` and `TestASlowChainDelaysOnlyTheReceiptsThatNameIt`, which
  fail without the fix. `TestAChainThatLagsTooMuchForPromisesIsNotWaitedFor` is expected to fail. The tester's script
  now passes.
- **Known issue:** If all sequencers vanish while a chain is down, or more than 300 ms behind in receiving legs, the
  last receipts for that chain can break. They are paid.
