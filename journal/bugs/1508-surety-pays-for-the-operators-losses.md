# 1508. A surety repaid promises that the operator had lost

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A surety repays a leg that running sequencers have withheld on purpose. It also repays one that a partition kept from its chain, if all sequencers
  then died for the grace period, over a second after its statement and before the members could relay it (G52).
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
- **Without a hostile node:** One case is left, and it takes two faults within seconds. A chain is cut from the sequencers, which promise for it for 300 ms more.
  They state those promises, and run for over a second. Then all die for the grace period, before the block is a second overdue, when the chain would ask the members.
  No rule of the record cures that and keeps G52. Take a second run without the cut, in which the team has the legs, sees the sequencers die, and seals its block
  without them. Statements, silence and blocks are the same in both records, so every rule charges the same party in both. If it is the escrow, a team that keeps promises open for later
  blocks collects them at every outage; the second that is spared today is what bounds that. If it is the surety, this case stays.
  So the cure is the same as for ill will, and lies outside the rules: the members must hold each leg that its chain has not acknowledged, from its statement on, in a form that only the chain
  can read. Then a stated leg always reaches its chain. That needs a bounded store at the members and a key for each chain. So this is no limit.
