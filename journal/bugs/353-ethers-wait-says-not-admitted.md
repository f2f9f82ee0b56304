# 353. ethers' `wait()` says "not admitted" of a payment that was made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chain was killed for 6 s after a payment had landed. `wait()` threw `unavailable`, with the
  advice "this attempt was not admitted; try again shortly", so a user would pay again.
- **Cause:** Bug 248 by another path. `wait()` reads the receipt, the block number, the nonce and the transaction, and
  throws the error of any of them.
- **Fix:** These reads wait through the outage (bug 330). If it lasts over four minutes, they end in `outcome_unknown`,
  and say that the transaction must not be signed anew. This replaces the shorter wait of `eth_blockNumber`, which
  depended on recent sends.
- **Cost:** See bug 330.
- **Test:** `TestAPollThatGivesUpDeniesNoPayment`, which fails without the fix.
