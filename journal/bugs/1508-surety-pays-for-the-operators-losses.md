# 1508. A surety repaid promises that the operator had lost

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A surety repays a leg that running sequencers have withheld on purpose, or have promised although it cannot pay (G52).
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
  that seals empty blocks then took penalties from the escrow.
  [A second attempt](../members-witness-legs.patch) has the record show that the members had each leg in time, or the chain's signature for it. It built the rule,
  and gave it a perfect witness. The table has what a surety of 300 wei repaid.

  | who causes the miss | right | today | only witnessed legs | and no void positions |
  | --- | --- | --- | --- | --- |
  | The sequencers withhold the leg | 0 | 300 | 0 | 0 |
  | The team ignores it | 300 | 300 | 300 | 300 |
  | The sequencers deliver a leg that cannot pay | 0 | 300 | **300** | 0 |
  | The team voids a leg that can pay | 300 | 300 | 300 | **0** |

  So the same sequencers take the same amount in another way, and the second path of delivery would protect nobody. It was not built.
- **Why no rule of the record can decide it:** The last two rows have the same statement, the same transaction, the same witnesses and the same block. They differ only
  in the sender's balance, which only running the chain shows. A proof from the chain's state does not help, since its team makes that state. The user gets the whole penalty
  in both, so at least one honest party pays. A fix needs members that execute every chain, as [bug 1563](1563-evm-credits-are-taken-on-trust.md) does.
- **Without a hostile node:** A cut of the chain, followed by the death of all sequencers, was [bug 4016](4016-surety-pays-for-undelivered-legs.md).
