# 2800. A stranger's slow contracts delay the first promise of every new sender

- **State:** partly fixed
- **Kind:** slow or stopped
- **Known issue:** On an EVM chain, while the engine executes slow contracts, a wallet's estimate of a plain transfer, and its first `pending` nonce,
  wait for them, and are `unavailable` after 2 s. Keelhaul's clients do not wait.
- **No test:** It shows only in how long a real engine takes.
- **Found by:** an independent check
- **How it showed:** One key sent 11 legs of 16 million gas to a loop of `ecMul`. Then a sender that had sent before got its promise in 12 ms,
  and a new one's `Pipeline.Send` took 4.6 s. `eth_getTransactionCount(new, "pending")`, and `eth_estimateGas` of a transfer to an address without
  code, were `unavailable` after 2 s. At 3f7daad9 neither waited for an execution.
- **To repeat:** Deploy the code `60015f5260026020525f196040525b6040606060605f60075afa50600e56`, send it those legs, and make the reads at once.
- **Cause:** A nonce of 0 in the book may be a contract's, so the gateway reads it at the engine's `pending`, which waits for every leg. So does each estimate.
- **Fix:** Keelhaul's clients add `isSender` to the block, and the book's nonce then stands. Gateways of release 5 ignore that member.
- **What is left:** A wallet cannot say so, and any promised call might create a contract at an address that has never sent. Falling back on `latest` would give
  wrong answers. A transfer between two addresses that have both sent could be estimated from the book alone.
- **Test:** `TestANewSendersNonceWaitsForNoExecution`, `TestAPipelineAsksAnEVMChainForTheNonceOfASender`, and one in `sdk/test/options.test.ts`.
