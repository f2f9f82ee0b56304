# 223. After a long stop, a few readers of one settlement block make the oracles' answers wait or fail

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Eight connections to each member read a block with 65,536 rollup blocks. `keelhaul_collateral` at a
  gateway took up to 3.3 s, and some calls were refused.
- **Cause:** Since the fix of bug 112 that list can take seconds to encode, which was done in one turn. An oracle's
  proof needs a turn at a member.
- **Fix:** The list is encoded in short turns, for at most as many blocks at once as there are turns. Decoding the
  stored block still takes one turn.
- **Cost:** Reads of settlement blocks with their lists wait for one another.
- **Test:** `TestOtherCallsRunWhileTheRollupBlocksOfALongStopAreRead`, which fails without the fix. The tester's script
  now passes.
