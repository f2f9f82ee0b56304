# 282. `eth_getTransactionByHash` gives up early for a client that has closed its sending side

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A look-up of a promised transaction got `unavailable` after half a second, instead of waiting for
  its block.
- **Cause:** Bug 238 in another method: the wait ended with the call's context.
- **Fix:** Both methods wait until their timeout, or until the connection ends. At first the questions to the chain and
  the leader before that wait still ended with the call's context, and so did `eth_blockNumber`. They now outlast it
  too.
- **Cost:** A client that has left without a reset is waited for until its transaction's block is shown, for at most
  four slots.
- **Test:** `TestALookUpWaitsForAClientThatClosedItsSendingSide` and `TestReadsOutlastTheSendingSideOfTheirClient`,
  which fail without the fix. The tester's script now passes.
