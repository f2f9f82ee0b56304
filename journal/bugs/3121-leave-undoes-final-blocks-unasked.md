# 3121. `leave` undoes final blocks unasked

- **State:** fixed
- **Found by:** an independent check, on a public network of real processes
- **How it showed:** From a backup, it made a chain that ended with block 646, and said nothing, while the running record had over 700 as final.
  Later transactions were undone, and ether that the ledger had credited as withdrawn was back with its senders.
- **Cause:** The command read only the disk, since it must work when the network is dead.
- **Fix:** It asks settlement for the last final block, for up to 3 s, and refuses an older disk without `--lose-chain-blocks`. If settlement does
  not answer, it says so and goes on.
- **Test:** `TestAChainJoinsAndLeavesWithItsState`
