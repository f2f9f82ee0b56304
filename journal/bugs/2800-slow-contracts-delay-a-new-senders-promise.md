# 2800. A stranger's slow contracts delay the first promise of every new sender

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** On an EVM chain, while the engine executes slow contracts, a sender that has never sent gets no `pending` nonce, and
  a plain transfer gets no estimate. So a wallet's send waits for those contracts, or fails as `unavailable`.
- **No test:** The fix will bring one.
- **Found by:** an independent check
- **How it showed:** One key sent 11 legs of 16 million gas to a loop of `ecMul`. Then a sender that had sent before got its promise in 12 ms,
  and a new one's `Pipeline.Send` took 4.6 s. `eth_getTransactionCount(new, "pending")`, and `eth_estimateGas` of a transfer to an address without
  code, were `unavailable` after 2 s. At 3f7daad9 neither waited for an execution.
- **To repeat:** Deploy the code `60015f5260026020525f196040525b6040606060605f60075afa50600e56`, send it those legs, and make the reads at once.
- **Cause:** A nonce of 0 in the book may be a contract's, so the gateway reads it at the engine's `pending`, which waits for every leg. So does each estimate.
