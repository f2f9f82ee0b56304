# 1508. A surety repaid promises that the operator had lost

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** Claims of receipts that an override had lost, or that a stolen key had signed, were charged to the
  chain. It was also reported as 1566.
- **Cause:** Every missed leg counted as its chain's fault.
- **Fix:** From release 5 on, a surety repays only a promise of this network whose statement is in the record. A claim that
  comes first is charged when the statement follows, so a chain gains nothing by hurrying. A stated leg that the sequencers
  never delivered is still charged. No rule can tell that from a chain that ignores it: if the charge needed the chain's
  signed acknowledgement, receipts would have to wait for that.
- **Cost:** The operator bears those penalties.
- **Test:** `TestASuretyRepaysOnlyAPromiseThatTheSequencersHaveStated`. `TestASuretyRepaysNoLegThatWasLostWithTheSequencers` is
  expected to fail.
- **Limit:** The stated legs. Take two runs. In one the operator withholds a leg, and in the other the chain receives it and
  acts as if it had not. Each side can say and sign the same in both, so the records are equal, and any rule charges the same
  party. In the second run that must be the surety, or its team could farm penalties (G52). An override changes nothing, since
  the team sees the sequencers die. Only a promise that the chain signs before it is made would differ, and the brief allows a
  single promiser.
