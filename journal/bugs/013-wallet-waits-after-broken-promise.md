# 13. A wallet waits for ever after its promise broke

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** missed answer
- **In short:** After a wallet's promise breaks, its receipt stays null.
- **Known issue:** After a wallet's promise breaks, its receipt stays null, and ethers' `wait` can go on until its timeout.
- **How it showed:** The transaction's receipt stays null, and nothing says why.
- **Cause:** A chain drops a late leg, and nobody sends the transaction again.
- **Fix:** `eth_sendRawTransactionSync` notices the broken promise, asks for a new one, and fails with the reason if
  that is refused. `eth_getTransactionByHash` fails with the new reason `promise_broken`. viem and ethers both make that
  call while they wait, and on the real system both waits then ended with that error, viem's after 13 s of its own
  retries. One wait goes on: that of ethers for a transaction whose nonce was ahead of the chain's when `wait()` began.
  It ends only in three ways (`TransactionResponse.wait`): with a receipt, with another transaction that has the nonce,
  or with the caller's timeout. It ignores errors of all later calls but `eth_getTransactionReceipt`, and an error there
  was tried: it ends the whole process with an unhandled rejection. So only a receipt is left, for ethers as for any
  wallet that polls nothing else. One with status 0 would be false, since the nonce is not spent. A true one needs the
  transaction to land, so a gateway would have to send it again unasked. But the user may have read the verdict
  `broken`, and be paying anew with the `pending` nonce. The gateway cannot know that, and its resend would move that
  nonce on, so that both payments are made. A resend that a wallet opts into by its URL would leave the default as it
  is, and so was not built.
- **Cost:** For as long as the leader remembers a broken promise, a minute or more, a look-up of its transaction is an
  error instead of null. ethers notices a replacement of that transaction only afterwards.
- **Attempt:** [A patch](../renewing-wallets-promises.patch) has the gateway send a wallet's transaction again once it
  has missed. In a unit test it got a new promise. A user who then paid anew with the `pending` nonce had both payments
  promised, so the patch was dropped. That is no proof that no fix exists. The book could keep a wallet's missed
  transaction and its nonce, as a mempool does, and never call it `missed`. That changes G11, and was not built.
- **Test:** `TestSyncReturnsThePromiseThatWasKept` and `TestALookUpSaysThatAPromiseBroke`, which fail without the fix.
  `TestAWalletThatPollsOnlyItsReceiptGetsOneAfterABrokenPromise` is expected to fail.
- **Still open:** ethers waits for any transaction that a node has dropped, on Ethereum too. But Keelhaul need not drop it, so this is no limit.
  The fix that is left changes the book, the verdict's words and G11 together.
