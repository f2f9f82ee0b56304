# 1508. A surety repaid promises that the operator had lost

- **State:** partly fixed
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
- **Still open:** The stated legs. To excuse all misses before an override was rejected: a chain's team sees the sequencers die,
  and could then miss its own promises at the operator's cost.
