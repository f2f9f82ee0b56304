# 1838. A successor called a payment `missed` whose ether the recipient held

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The successor came from a backup in which the promise was open, and the chain had pruned the block.
- **Cause:** A verdict before the deadline counted as proof of a miss. An inherited promise has one even if its block was
  merely not found.
- **Fix:** That of 1837. The chain's index of pruned blocks has the transaction.
- **Cost:** See 1837.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest` has the pruned block, after an override.
