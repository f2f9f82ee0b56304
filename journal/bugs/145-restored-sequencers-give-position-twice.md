# 145. Restored sequencers give a position twice if its chain is silent for a moment

- **State:** fixed
- **Found by:** two independent testers
- **How it showed:** All sequencers started from a backup while a lost promise's block was still open, and its chain was
  paused. Two valid receipts named one position, and settlement accepted the conflict.
- **Cause:** That of bug 69: the leader gave up on a silent chain after 1 s. Also, a block was opened although the chain
  held legs that the book lacked.
- **Fix:** The fix of bug 69: restarted sequencers elect nobody until every chain has answered. And a chain that reports
  a later promise than the book's gets no promises (bug 36).
- **Cost:** That of bug 69.
- **Test:** `TestRestoredSequencersDoNotGiveAPositionOfASilentChainAgain`, which fails without the wait for the chains.
  Both testers' scripts now pass.
