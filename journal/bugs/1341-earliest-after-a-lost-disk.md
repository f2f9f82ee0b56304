# 1341. After a lost disk, `eth_getLogs` from `earliest` lacked the older events

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** For about 10 s, it gave one of two events, with no error.
- **Cause:** `earliest` was the first block that the repair had brought so far. `eth_feeHistory` cut its range in the same
  way.
- **Fix:** It is the first block that was not pruned, and 0 on an EVM chain. A node that lacks it refuses, so a standby
  answers.
- **Cost:** none
- **Test:** `TestEarliestIsNotTheFirstBlockThatARepairHasBrought`
