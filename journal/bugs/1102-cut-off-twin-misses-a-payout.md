# 1102. A chain's two nodes seal different blocks if one misses a payout

- **State:** open
- **Found by:** the work on payouts; [an independent review](../runs/review-of-changed-judges.md) did not reproduce it
- **How it shows:** One node of a chain with a standby is cut off from settlement when a payout falls due. It seals another block
  than its twin, and rebuilds afterwards. Until it has, the chain has no standby to rely on.
- **Cause:** Legs come from the sequencers, but payouts only from settlement's status.
- **Not tried:** Having a node that is cut off from settlement take a block's payments from its twin, or hold the block back.
- **Test:** none
- **Known issue:** Such a node seals another block, and must rebuild.
