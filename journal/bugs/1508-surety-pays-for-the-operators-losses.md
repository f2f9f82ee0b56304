# 1508. A surety repaid promises that the operator had lost

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **Known issue:** A surety repays a stated leg that the sequencers never delivered (G52).
- **How it showed:** Claims of receipts that an override had lost, or that a stolen key had signed, were charged to the
  chain. It was also reported as 1566.
- **Cause:** Every missed leg counted as its chain's fault.
- **Fix:** From release 5 on, a surety repays only a promise of this network whose statement is in the record. A claim that
  comes first is charged when the statement follows, so a chain gains nothing by hurrying. A stated leg that the sequencers
  never delivered is still charged.
- **Cost:** The operator bears those penalties.
- **Test:** `TestASuretyRepaysOnlyAPromiseThatTheSequencersHaveStated`. `TestASuretyRepaysNoLegThatWasLostWithTheSequencers` is
  expected to fail.
- **Still open:** The stated legs. Today's record is the same whether the operator withholds a leg or the chain ignores
  it. [An attempt](../surety-pays-for-known-legs.patch) spared the surety if the final block ends before the leg's
  position. This bug's test then held, but a team that seals empty blocks took penalties from the escrow, and
  `TestWhoeverHasPledgedASuretyGainsNothingByMakingItsChainLag` failed (G52). This was filed as a limit, since the brief
  allows one promiser. That is no proof: a chain that signs its acknowledgement promises nothing, and receipts wait for
  acknowledgements already. A promise would then have to be void until it is acknowledged, and the record hold the
  signature. That changes the log and the record, and was not built.
