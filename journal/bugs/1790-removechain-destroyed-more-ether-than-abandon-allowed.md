# 1790. remove-chain destroyed more ether than --abandon allowed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain that seemed down woke and credited a payout of 900 ether, and `--abandon 1` exited with 0.
- **Cause:** The fix of 1363 stopped counting pending payouts as lost, and nothing bounded the transaction that empties
  a chain.
- **Fix:** That transaction names the supply that the command has counted, and the record refuses it at any higher one.
  Before `finish-upgrade`, pending payouts count as lost again.
- **Cost:** The command must be run again in that race.
- **Test:** `TestAChainLeavesOnlyOnceItsBalancesAreInTheLedger`
