# 81. The TypeScript SDK reports `invalid_receipt` for a valid promise if it cannot refetch the signers

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a key rotation and a lost connection, a payment that was made ended in `invalid_receipt`.
- **Cause:** A failed refetch was turned back into the first error, and was repeated for each receipt.
- **Fix:** A receipt that cannot be checked leaves the outcome unknown. The network is refetched once for a call.
- **Cost:** none
- **Test:** "a receipt that cannot be checked yet has an unknown outcome" in the SDK, which fails without the fix. The
  tester's script now passes.
