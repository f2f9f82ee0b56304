# 2163. The expected nonce left out promises without a leader

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** wrong answer
- **Known issue:** While neither a leader nor the node that holds a sender's legs answers, `expectedNonce` can be too
  low (G11).
- **How it showed:** With all sequencers down, `nonce_too_low` named the nonce 1, although 1 to 3 were promised, and
  landed later (G11).
- **Cause:** The gateway then knew only the nonce after the shown blocks. Since seals wait for the sequencers, promised
  legs stay unshown throughout an outage.
- **Fix:** It asks the chain for the legs that it holds. Those include every leg that has a receipt.
- **Cost:** One more read for such a refusal.
- **Test:** `TestTheExpectedNonceCountsPromisesWhileNoLeaderAnswers` and `TestTheHeldNonceCountsLegsThatAreNotShownYet`,
  which failed before the fix.
- **Checked again:** A first version asked one node of the chain, and an independent check showed that only its twin may
  have the legs. Both are asked now. Nodes of release 4 cannot tell.
- **Still open:** A node that does not answer counts for nothing. The script failed once in 37 runs on a busy host, probably for
  that reason. `TestNoNonceIsExpectedWhileNobodySaysWhichArePromised` is expected to fail.
