# 1326. After `recover`, every pruned transaction read as null

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Its resend got "nonce too low", although the chain's disk was intact.
- **Cause:** The new directories got the blocks and the accounts, but not the index of pruned blocks.
- **Fix:** They get [the index](../pruned-index.md) of all surviving disks, and the note of what was pruned. A backup has
  the index too.
- **Test:** `TestARecoveredChainRemembersItsPrunedTransactions`
