# 2802. Open blocks can keep what they read from a block that was then made anew

- **State:** fixed
- **Found by:** an independent check, by reading the code
- **How it showed:** Only in a test of the engine. It sealed block 1, imported another block 1 that paid Bob, and sealed block 2 on that. A leg of block 3
  still saw Bob without that ether, at `pending` and in its result. The executor must miss the feed that names the other block, as it can behind a slow
  leg. No sealed block could be wrong, since a seal checks every read.
- **Cause:** The executor kept its later blocks if each earlier one had been sealed, and the last was the new parent. It did not ask whether those formed a chain.
- **Fix:** Each must have been sealed on the one before it.
- **Test:** `TestABlockThatIsMadeAnewReachesTheLaterLegs`.
