# 13. A wallet waits for ever after its promise broke

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The transaction's receipt stays null, and nothing says why.
- **Cause:** A chain drops a late leg, and nobody sends the transaction again.
- **Fix:** `eth_sendRawTransactionSync` now notices the broken promise, asks for a new one, and fails with the reason if
  that is refused. For a wallet that polls `eth_getTransactionReceipt`, three remedies were turned down. An error in
  place of null was tried against ethers, where it ended the whole process with an unhandled rejection. A receipt with
  status 0 would be false, since the nonce is not spent. A gateway that sent the transaction again unasked would make a
  payment that the user has been told is broken, and may have made in another way. Those are all the choices: the method
  can answer with null, a receipt or an error, and a receipt is true only if the transaction lands.
- **Cost:** None.
- **Test:** `TestSyncReturnsThePromiseThatWasKept`, which fails without the fix.
  `TestAWalletThatPollsLearnsThatItsPromiseBroke` is expected to fail.
- **Known issue:** If the promise of a transaction from `eth_sendRawTransaction` breaks, the penalty is paid, but the
  transaction's receipt stays null, as for a transaction that Ethereum has dropped. Send the same transaction again, or
  use `eth_sendRawTransactionSync`, which does that for you.
