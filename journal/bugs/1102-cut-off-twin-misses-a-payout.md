# 1102. A chain's two nodes seal different blocks if one misses a payout

- **State:** partly fixed
- **Found by:** the work on payouts
- **Kind:** slow or stopped
- **In short:** One of a chain's two nodes may have to rebuild after a payout.
- **Known issue:** A chain's two nodes can credit a payout in different blocks if settlement's clock is seconds behind,
  or on an EVM chain after settlement was down for over 30 s. One then rebuilds, having shown nothing (G28).
- **How it showed:** One node of a chain with a standby was cut off from settlement when a payout fell due. It sealed another
  block than its twin, and rebuilt afterwards. Until it had, the chain had no standby to rely on.
- **Cause:** Legs come from the sequencers, but payouts only from settlement's status. A node took an old status for complete.
- **Fix:** A status says up to which time all payments are announced, and a node with a twin seals no further. That also covers a
  change of the fee recipient or the gas limit. See [same-blocks.md](../same-blocks.md). A chain without an EVM now waits for that
  status however long it takes. The rest needs a rule of the record that names the block of each payout, and was not built.
- **Cost:** While settlement is over a second behind, such a chain seals late. Its blocks close on time.
- **Test:** `TestANodeThatIsCutOffWhenAPayoutFallsDueSealsItsTwinsBlocks`, `TestATwinSealsNoBlockBeforeItHasAChangeOfItsChain`
  and `TestSeeds`. Without the fix, 8 of 12 seeds that play the case fail.
  `TestTwinsSealTheSameBlocksUnderAFarOffClockAtSettlement` is expected to fail.
- **What remains:** A chain's two nodes can credit a payout in different blocks if the clock of settlement's leader is seconds behind, or
  on an EVM chain after settlement was down for over 30 s. One then rebuilds, having shown nothing (G28).
- **Narrowed:** A clock that is over a minute behind no longer dates the record while most sequencers are heard ([4812](4812-settlements-clock-dates-a-payout-a-year-ahead.md)).
