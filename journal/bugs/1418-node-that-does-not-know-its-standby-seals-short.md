# 1418. A node that did not know of its standby won with blocks that lacked legs

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** A chain's first node lacked the new `network.toml`, and was cut off from the sequencers. 23 of 811 promises broke.
- **Cause:** The file chose between two rules for sealing, and that of a lone node went by the clock.
- **Fix:** There is one rule. A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md). Settlement also tells such a node of its standby, so that it proves its
  reads to be current.
- **Cost:** Blocks are late during such an outage.
- **Test:** `TestABlockWaitsForSilentSequencers`, with and without a twin, and
  `TestANodeLearnsFromSettlementThatAStandbyMayBeAheadOfIt`.
