# 2800. A stranger's slow contracts delay the first promise of every new sender

- **State:** limit
- **Found by:** an independent check
- **How it showed:** One key sent 11 legs of 16 million gas to a loop of `ecMul`. Then a sender that had sent before got its promise in 12 ms,
  and a new one's `Pipeline.Send` took 4.6 s. `eth_getTransactionCount(new, "pending")`, and `eth_estimateGas` of a transfer to an address without
  code, were `unavailable` after 2 s. At 3f7daad9 neither waited for an execution.
- **To repeat:** Deploy the code `60015f5260026020525f196040525b6040606060605f60075afa50600e56`, send it those legs, and make the reads at once.
- **Cause:** A nonce of 0 in the book may be a contract's, so the gateway reads it at the engine's `pending`, which waits for every leg. So does each estimate.
- **Fix:** Keelhaul's clients add `isSender` to the block, and the book's nonce then stands. Gateways of release 5 ignore that member.
  A plain transfer between two addresses that have both sent is estimated from the book's balance, with no wait.
- **Why the rest has no fix:** An address that has never sent may be that of a contract, which any promised call may create at the end of its loop. The
  address is a hash, so it does not tell. Its nonce is then 1 and not 0, and a transfer to it may need any gas. So a right answer at `pending` needs the
  result of an arbitrary program. A wallet cannot vouch that the address has a key, and `latest` would give wrong answers.
- **Test:** `TestANewSendersNonceWaitsForNoExecution`, `TestAPipelineAsksAnEVMChainForTheNonceOfASender`,
  `TestATransferBetweenKeysIsEstimatedWithoutAnExecution`, and one in `sdk/test/options.test.ts`.
- **Reviewed:** An independent review proposed to fall back to the book's nonce. That gives 0 for a contract which a promised leg creates, against G11,
  exactly when nobody can check it. It would also serve few wallets: their next call is an estimate, and one for an unused recipient or
  with data needs the same execution. A wrong answer is worse than `unavailable`, so the fallback was not taken.
