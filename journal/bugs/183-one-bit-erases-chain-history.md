# 183. One bad bit erases a chain's later transactions, if settlement has pruned their blocks

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After one flipped bit in an old block of a quiet chain, the transactions of the undamaged later
  blocks could not be read, and were gone from the disk.
- **Cause:** A rebuild wrote only the blocks that settlement retains, and then removed the records that it had set
  aside.
- **Fix:** A rebuild follows the parent hashes back from settlement's oldest block through its own log and the records
  set aside, and keeps each block whose hashes match its header. A header whose seal record is damaged is computed from
  the block's runs. The rebuild also starts with the member that retains most blocks, and the highest sequence number
  counts the records set aside. A block with a damaged run is lost whole if settlement has pruned it too, which is part
  of [bug 52](052-rebuild-erases-receipts.md).
- **Cost:** A rebuild holds the headers of its own unconfirmed blocks in memory.
- **Test:** `TestARebuildKeepsTheIntactBlocksThatSettlementHasPruned`,
  `TestARebuildTakesItsBlocksFromTheMemberThatRetainsMost` and `TestTheHighestPromiseBeyondDamageIsRemembered`, which
  fail without the fix, and `TestARebuildTakesNoBlockFromItsOwnDiskThatIsNotFinal`. The tester's script now passes.
