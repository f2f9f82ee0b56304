# 1511. `pending` counted a leg that its chain had lost

- **State:** fixed
- **Found by:** a review of the documented limits
- **How it showed:** By reading: the chain showed a block without an acknowledged leg, and the pending nonce and balance
  still counted that leg.
- **Cause:** The leader learns of a miss from the chain, or once the block is final.
- **Fix:** While a chain gets no promises, the gateway asks it too. If it has shown every block with a promise, its account
  is the answer.
- **Cost:** Such a read takes up to 250 ms longer. If the chain has yet to show a later block with promises, the leader's
  answer stands.
- **Test:** `TestPendingCountsNoLegThatItsChainHasShownAsMissed`
