# 1102. A chain's two nodes seal different blocks if one misses a payout

- **State:** fixed
- **Found by:** the work on payouts
- **How it showed:** One node of a chain with a standby was cut off from settlement when a payout fell due. It sealed another
  block than its twin, and rebuilt afterwards. Until it had, the chain had no standby to rely on.
- **Cause:** Legs come from the sequencers, but payouts only from settlement's status. A node took an old status for complete.
- **Fix:** A status says up to which time all payments are announced, and a node with a twin seals no further. That also covers a
  change of the fee recipient or the gas limit. See [same-blocks.md](../same-blocks.md).
- **Cost:** While settlement is over a second behind, such a chain seals late. Its blocks close on time.
- **Test:** `TestANodeThatIsCutOffWhenAPayoutFallsDueSealsItsTwinsBlocks`, `TestATwinSealsNoBlockBeforeItHasAChangeOfItsChain`
  and `TestSeeds`. Without the fix, 8 of 12 seeds that play the case fail.
