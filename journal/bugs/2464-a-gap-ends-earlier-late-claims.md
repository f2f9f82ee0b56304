# 2464. A gap in an archive ends late claims for earlier blocks that it has

- **State:** open
- **Found by:** an independent check
- **Kind:** missed answer
- **Known issue:** If the only archive has a gap, late claims and splits from before the gap can get `unavailable` for ever (G37, G48).
- **How it showed:** The only archive stopped at block 199, and came back once the members had pruned block 269. It served the verdicts from before.
  But all 8 hidden receipts and 8 splits of those blocks got `unavailable` at the members, and `outcome_unknown` at the gateway. No node could fill the gap. With one that ended
  before block 256, all 16 were paid.
- **Cause:** An excerpt's path needs the hashes that are stored with the last block of each subtree above it. If no node has the tree's block number
  2^k, no earlier block has a path to a peak. By the code, one damaged block there does the same, once the members have pruned it.
- **No test:** It was shown on real processes, which takes a minute of pruning.
- **Still open:** Every member would have to keep the tree's inner nodes for good, or at least its upper levels, and give them to an archive that returns.
  Until then, two archives that are never away together avoid it.
