# 2464. A gap in an archive ends late claims for earlier blocks that it has

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The only archive stopped at block 199, and came back once the members had pruned block 269. It served the verdicts from before.
  But all 8 hidden receipts and 8 splits of those blocks got `unavailable` at the members, and `outcome_unknown` at the gateway. No node could fill the gap. With one that ended
  before block 256, all 16 were paid.
- **Cause:** An excerpt's path needs the hashes that are stored with the last block of each subtree above it. If no node has the tree's block number
  2^k, no earlier block has a path to a peak. By the code, one damaged block there does the same, once the members have pruned it.
  The search for a statement's block also crossed only a hole of one block.
- **Fix:** Every node keeps each block's root, 32 bytes, for two million blocks, and an archive for good. A node with a hole that stays takes the hole's
  roots from its own disk or from a member, and replays the tree across the hole. They count only if that gives the peaks of the next block. It keeps the few dozen
  places that earlier paths need. The search for a statement skips a whole hole.
- **Test:** `TestAGapInAnArchiveEndsNoLateClaimOfAnEarlierBlock`, `TestADamagedBlockThatNoNodeHasEndsNoLateClaimOfAnEarlierOne`. They use real stores and HTTP.
  On real processes, an archive lacked 243 blocks from about 278 on, among them block 512, and the late claims and the split of block 14 were paid.
- **Cost:** Up to 66 MiB on each member and oracle, and one fsync with each checkpoint. An archive that is away for over 24 days still loses such claims. Some
  bound is needed, because a gap can begin at any block, and a member's disk is bounded. Keeping only the tree's upper levels would lose the blocks just before each gap.
