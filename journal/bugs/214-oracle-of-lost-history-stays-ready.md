# 214. After a restore, an oracle that holds the lost history stays ready

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Every node but the oracles was restored from a backup. A gateway then called an honored promise
  `unknown`.
- **Cause:** An oracle counted as current once its height was at least the record's, whatever its blocks were.
- **Fix:** A member names the hash of its newest block too. An oracle that was beyond that block when it asked, or had
  another block at that height, is not ready, and logs why. It keeps its disk, which may have the only copy of the lost
  blocks. That held only until the members had pruned its next block; see bug 231.
- **Cost:** `keelhaul_collateral` has the new field `settlementHash`. Such an oracle needs an empty disk from the
  operator.
- **Test:** `TestAnOracleThatHoldsALostHistoryIsNotReady`, which fails without the fix. The tester's script now passes.
