# 4076. A member on an empty disk never gets the roots of pruned blocks

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An archive was away while each member was replaced in turn. It could then give no excerpt of the blocks before its gap, which ended their late claims.
- **Cause:** A node wrote only the roots of blocks that it had held. An archive asked only members, and needed one of them to have every root of the gap, undamaged.
- **Fix:** Each node fetches the roots that it lacks from the members and oracles, as soon as it has caught up. An archive also tries the roots that most nodes have.
  A sector that cannot be read counts as lacking.
- **Cost:** A start reads up to 64 MiB of roots, and a new disk fetches that much from each other node, in the background.
- **Test:** `TestMembersThatAreReplacedInTurnKeepTheRootsOfPrunedBlocks`, `TestAGapIsBridgedThoughEveryMemberLacksOrHasDamagedSomeRoot`
