# 1508. A surety repaid promises that the operator had lost

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A surety repays a leg that running sequencers have withheld on purpose (G52).
- **How it showed:** Claims of receipts that an override had lost, or that a stolen key had signed, were charged to the
  chain. It was also reported as 1566.
- **Cause:** Every missed leg counted as its chain's fault.
- **Fix:** From release 5 on, a surety repays only a promise of this network whose statement is in the record. A claim that
  comes first is charged when the statement follows, so a chain gains nothing by hurrying.
  From release 6 on, it repays no leg that was stated in [an outage of the sequencers](../who-pays-for-a-miss.md), or in the second before.
  A chain that reaches settlement and no sequencer [gets its legs through the members](../relayed-legs.md), so that nothing breaks.
- **Cost:** The operator bears those penalties.
- **Test:** `TestASuretyRepaysOnlyAPromiseThatTheSequencersHaveStated`, `TestASuretyRepaysNoLegThatWasLostWithTheSequencers`,
  `TestASuretyRepaysNoLegThatTheSequencersStateAfterTheirOutage`, `TestATeamThatIgnoresItsLegsFarmsNothing`,
  `TestASuretyRepaysAHaltOfItsChainAndNoOutageOfTheSequencers`, `TestLegsReachAChainThatIsCutFromTheSequencers`,
  `TestARelayCannotForgeLegs`. `TestASuretyRepaysNoLegThatRunningSequencersHaveWithheld` is
  expected to fail.
- **Still open:** Sequencers that give a leg neither to its chain nor to any member, by ill will.
  A chain that ignores them leaves the same record, and the same signatures, so nothing between these two parties can decide it.
  [An attempt](../surety-pays-for-known-legs.patch) spared the surety if the final block ends before the leg's position, and a team
  that seals empty blocks then took penalties from the escrow. To decide it, the record would have to show that the members had each leg
  in time, unless its chain has signed for it. That was not built.
- **Without a hostile node:** A cut of the chain, followed by the death of all sequencers, was [bug 4016](4016-surety-pays-for-undelivered-legs.md).
