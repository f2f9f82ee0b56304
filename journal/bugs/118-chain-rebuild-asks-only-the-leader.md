# 118. A chain on an empty disk never comes back if one old block is damaged on settlement's leader

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chain logged "cannot rebuild yet" for ever, though two members held every block.
- **Cause:** A rebuild asked only the leader, and began again at block 1 each time.
- **Fix:** If a member fails, the next goes on from the same block. The blocks that have arrived are kept for the next
  attempt.
- **Cost:** none
- **Test:** `TestARebuildAsksTheNextPeerWhenOneFails`, which fails without the fix. The tester's script now passes.
