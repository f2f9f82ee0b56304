# 83. A wallet that repeats a transaction whose promise was replaced gets "nonce too low" early

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** From 72 s after the first, broken promise, a repeat was told to sign again, although the new
  promise was younger than a minute and was honored.
- **Cause:** The gateway found the new promise only through the hash of the first, which the archive had forgotten.
- **Fix:** The archive also indexes a salted promise for one transaction under the request ID with the zero salt, and a
  wallet's request gets the newest promise of either kind. Before a wallet is told "nonce too low", the chain is asked
  whether that very transaction has landed. If so the answer is "already known", and if the chain does not say,
  `outcome_unknown`.
- **Cost:** The wire version and the version of the book's rules rose. Indexing takes one more hash for each promise
  with one leg, off the event loop, and one more slot for a salted one.
- **Test:** `TestAPlainTransactionLeadsToItsNewestPromiseWhateverTheSalt` and
  `TestARepeatIsAlreadyKnownEvenAfterTheLeaderHasForgottenIt`, which fail without the fix. The tester's script now
  passes.
  So does a copy of it that accepts "already known" for a promised transaction, and no other refusal of a repeat.
