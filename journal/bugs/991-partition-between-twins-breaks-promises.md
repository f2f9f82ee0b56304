# 991. A short partition between a chain's two nodes breaks its promises

- **State:** fixed
- **Found by:** the simulation of whole nodes
- **How it showed:** A partition left one node of a chain with settlement, and the other with most sequencers. Every
  promise that was made meanwhile broke, and was paid.
- **Cause:** The node that reached settlement took its twin's last report for current. It sealed without the legs, a
  slot and a second after the sequencers' last word. The simulation's judge was wrong too: it counted only one side of
  an isolation as harmed. No design can keep a promise whose legs cannot reach settlement before the deadline.
- **Fix:** A member's status says whether the twin is silent. A node then holds back a block for which no sequencer
  vouches, for up to half of the grace period. The judge excuses only a longer partition, and a new script plays shorter
  ones.
- **Cost:** While a chain's other node and all sequencers are down, its blocks are sealed up to 15 s late.
- **Test:** `TestANodeThatReachesOnlySettlementWaitsOutAPartition`, `TestSeeds`.
