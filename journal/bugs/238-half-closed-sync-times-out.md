# 238. `eth_sendRawTransactionSync` times out early for a client that has closed its sending side

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** The call got the timeout error after half a second, instead of its receipt.
- **Cause:** The polls for the receipt ended with the call's context, which ends then so that nothing new is sent for a
  client that may have left.
- **Fix:** The polls go on until the timeout, or until the connection ends. A new promise is still not requested for
  such a client.
- **Cost:** A client that has left without a reset is polled for until its transaction lands, for at most four slots.
- **Test:** `TestSyncReturnsTheReceiptToAClientThatClosedItsSendingSide`, which fails without the fix.
