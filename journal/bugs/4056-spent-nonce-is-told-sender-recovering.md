# 4056. A nonce that a final block had used got `sender_recovering`, after 5 s

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A sender's nonce 0 was final, and its nonce 1 was promised to a chain that had just been paused. A request with
  nonce 0 followed.
- **Cause:** The gateway waited for a sure `expectedNonce`, and gave up the whole reason when none came.
- **Fix:** The book says that a final block has used the nonce, and the gateway answers `nonce_too_low` at once, without
  `expectedNonce`. A wallet gets that once a node has ruled out that its own transaction is the one in the block.
  The repeat of a broken promise gets that promise from the book, and no refusal. So the answer to a nonce query also has the sender's
  nonce after the final blocks, which the gateway uses while the chain cannot tell.
- **Cost:** Two more fields in the leader's answer, and one more query for such a repeat.
- **Test:** `TestARefusalSaysIfAFinalBlockHasUsedItsNonceWhileTheNextIsInDoubt` and
  `TestANonceThatAFinalBlockHasUsedIsTooLowAlthoughTheNextIsInDoubt`.
  For the repeat, `TestAWalletsRepeatOfABrokenPromiseIsToldOfItsSpentNonceWhileItsChainIsAway`.
