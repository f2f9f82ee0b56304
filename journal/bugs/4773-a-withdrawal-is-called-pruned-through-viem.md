# 4773. Through viem's transport, the repeat of a withdrawal never finds it, and calls it pruned

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A new client repeated a withdrawal that was seconds old with its nonce and tag, and was told for good that its chain no longer tells whose it is.
- **Cause:** `keelhaul_readChain` lacked `eth_getTransactionByHash`, and both clients took any lasting error of that read for a pruned transaction.
- **Fix:** The gateway serves that read. Only `pruned`, `lost` and null end the question for good. Any other error leaves the outcome unknown, and is quoted.
- **Cost:** none
- **Test:** `TestAClientWithOneURLCanReadAWithdrawalsTransaction`, `TestAWithdrawalThatCannotBeReadIsNotCalledPruned` and `sdk/test/viem-route.test.ts`.
