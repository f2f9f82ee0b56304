# 1508. A surety repaid promises that the operator had lost

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A surety repays a leg that running sequencers have withheld, or could not get to its chain (G52).
- **How it showed:** Claims of receipts that an override had lost, or that a stolen key had signed, were charged to the
  chain. It was also reported as 1566.
- **Cause:** Every missed leg counted as its chain's fault.
- **Fix:** From release 5 on, a surety repays only a promise of this network whose statement is in the record. A claim that
  comes first is charged when the statement follows, so a chain gains nothing by hurrying.
  From release 6 on, it repays no leg that was stated in [an outage of the sequencers](../who-pays-for-a-miss.md), or in the second before.
- **Cost:** The operator bears those penalties.
- **Test:** `TestASuretyRepaysOnlyAPromiseThatTheSequencersHaveStated`, `TestASuretyRepaysNoLegThatWasLostWithTheSequencers`,
  `TestASuretyRepaysNoLegThatTheSequencersStateAfterTheirOutage`, `TestATeamThatIgnoresItsLegsFarmsNothing`,
  `TestASuretyRepaysAHaltOfItsChainAndNoOutageOfTheSequencers`. `TestASuretyRepaysNoLegThatRunningSequencersHaveWithheld` is
  expected to fail.
- **Still open:** Sequencers that reach settlement, and not the chain, for the whole grace period, by a partition or by ill will.
  A chain that ignores them leaves the same record, and the same signatures, so nothing between these two parties can decide it.
  [An attempt](../surety-pays-for-known-legs.patch) spared the surety if the final block ends before the leg's position, and a team
  that seals empty blocks then took penalties from the escrow. A third party could decide it: the sequencers would hand
  unacknowledged legs to the members, from whom the chain would fetch them. That was not built.
