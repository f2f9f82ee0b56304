# 2163. The expected nonce left out promises without a leader

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With all sequencers down, `nonce_too_low` named the nonce 1, although 1 to 3 were promised, and
  landed later (G11).
- **Cause:** The gateway then knew only the nonce after the shown blocks. Since seals wait for the sequencers, promised
  legs stay unshown throughout an outage.
- **Fix:** The refusal has no `expectedNonce` unless the leader has said which it is. Until release 6 the gateway asked the
  chain for the legs that it holds, but a receipt [no longer waits for those](../receipt-at-the-commit.md).
- **Test:** `TestNoNonceIsExpectedWhileNoLeaderSaysWhichArePromised`.
- **Checked again:** A first version asked one node of the chain, and an independent check showed that only its twin may
  have the legs. Both are asked now. Nodes of release 4 cannot tell.
- **Later:** A node that did not answer counted for nothing. The refusal now has no `expectedNonce` unless the leader, or every
  node of the chain, has said which it is. See [unknown-is-no-value.md](../unknown-is-no-value.md).
