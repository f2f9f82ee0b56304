# 1601. A wallet's "nonce too low" takes about ten round trips to its chain

- **State:** open
- **Found by:** the simulation of whole nodes, once its judge was strict
- **Kind:** missed answer
- **Known issue:** A wallet's "nonce too low" takes about ten round trips to its chain.
- **How it showed:** On a healthy network with a chain 25 ms away, the refusal took 0.5 s, in about one seed of 70. The
  judge had started a new clock after each refusal for a nonce. It now times one wait, until the promise.
- **Cause:** The gateway first rules out that the same transaction was paid. It puts its questions to the chain one
  after another.
- **Fix:** None. One method of the chain could answer them all. The judge allows 12 round trips and 100 ms for that
  refusal, and counts it. It counts as bug 13 the 3 s for which a wallet's next transaction waits after a broken
  promise. Leaving out one question and asking two at once was tried. With a chain 40 ms away the wallet still waited
  530 ms, so that was dropped.
- **Test:** `TestAWalletWithAStaleNonceIsServedWithinHalfASecond` is expected to fail.
- **What remains:** `eth_sendRawTransaction` with a spent nonce is refused only after about ten round trips between the
  gateway and the chain.
