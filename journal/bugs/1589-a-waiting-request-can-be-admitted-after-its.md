# 1589. A waiting request can be admitted after its client has left

- **State:** limit
- **Found by:** reading the journal and the documents
- **How it showed:** A request may wait in the book for 8.5 s, also once its connection has closed. G10 says so.
- **Cause:** Nothing tells the book that the client has gone.
- **Fix:** A sender cancels or replaces a waiting request by its nonce, and the loser is answered by the entry that admits the
  winner. To hang up withdraws nothing, as on Ethereum: [a patch](../withdrawing-waiting-requests.patch) for that was dropped, since
  its withdrawal can lose the race with the admission, and the client that has left never learns which won. See [replacing-by-nonce.md](../replacing-by-nonce.md).
- **Test:** `TestAHigherFeeCancelsAWaitingRequestAtOnce`, and the others in its file.
- **Cost:** An index of the waiting requests by nonce.
- **Limit:** A request whose client only hangs up is still admitted. The news of that can be delayed for any time, and until it comes,
  every node sees the same as if the client were waiting, which must be served.
