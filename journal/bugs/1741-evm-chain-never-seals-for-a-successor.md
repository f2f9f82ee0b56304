# 1741. An EVM chain that missed settlement's last block never sealed for a successor

- **State:** fixed
- **Found by:** reading the fix of bug 1318
- **How it showed:** In a unit test, the chain sealed no block however long settlement was gone. A successor takes only sealed ones.
- **Cause:** A higher height in any Ping counted for ever as a sign that settlement went on.
- **Fix:** Only a height that has risen within the grace period does.
- **Cost:** none
- **Test:** `TestAnEVMChainThatMissedSettlementsLastBlockSealsOnceSettlementSeemsLost`.
