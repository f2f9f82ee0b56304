# 4056. A nonce that a final block had used got `sender_recovering`, after 5 s

- **State:** partly fixed
- **Kind:** wrong answer
- **Known issue:** While its chain is away, a wallet that repeats a broken promise's transaction gets `sender_recovering`, although a final block has used its nonce.
- **Found by:** an independent check
- **How it showed:** A sender's nonce 0 was final, and its nonce 1 was promised to a chain that had just been paused. A request with
  nonce 0 followed.
- **Cause:** The gateway waited for a sure `expectedNonce`, and gave up the whole reason when none came.
- **Fix:** The book says that a final block has used the nonce, and the gateway answers `nonce_too_low` at once, without
  `expectedNonce`. A wallet gets that once a node has ruled out that its own transaction is the one in the block.
- **Cost:** One more field in the leader's answer. A wallet that repeats a broken promise's transaction still gets
  `sender_recovering` while its chain cannot give the sender's nonce, because the book then answers with that promise, and not with
  a refusal.
- **Test:** `TestARefusalSaysIfAFinalBlockHasUsedItsNonceWhileTheNextIsInDoubt` and
  `TestANonceThatAFinalBlockHasUsedIsTooLowAlthoughTheNextIsInDoubt`.
  `TestAWalletsRepeatOfABrokenPromiseIsToldOfItsSpentNonceWhileItsChainIsAway` is expected to fail.
