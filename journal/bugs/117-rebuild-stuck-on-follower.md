# 117. A chain on an empty or old disk stays down for as long as one follower is cut off

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chain asked the same isolated follower for its accounts 130 times in 40 s.
- **Cause:** Each attempt chose one supplier by a rank that never changed.
- **Fix:** Each attempt asks every live sequencer in turn, and logs why each failed if none delivers.
- **Cost:** none
- **Test:** `TestARebuildAsksTheNextPeerWhenOneFails`, which fails without the fix. The tester's script now passes.
