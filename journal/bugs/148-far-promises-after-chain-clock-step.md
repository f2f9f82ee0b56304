# 148. After a chain's fast clock is corrected, the sequencers promise a block that is over a minute away

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain's clock was 70 s ahead for a second. The next receipt's deadline was 98 blocks ahead, so
  the client called it invalid, and the payment was made a minute later.
- **Cause:** The window opened the block after the last one that the chain had sealed or the book had closed, however
  far away that was by the chain's clock.
- **Fix:** The window stays closed, and requests get `chain_lagging`, while that block is further ahead than the longest
  margin of 4 s allows. An override relies on the same bound.
- **Cost:** Availability: after its clock is set back, a chain gets no promises for about the length of the step.
- **Test:** `TestNoBlockIsOpenWhileAChainHasSealedAheadOfItsClock` and
  `TestNoBlockIsOpenWhileTheBookHasClosedBlocksAheadOfTheChainsClock`, which fail without the fix. The tester's script
  now passes.
