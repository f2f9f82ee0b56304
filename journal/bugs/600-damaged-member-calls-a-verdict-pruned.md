# 600. A member whose record is cut short while it runs can call a verdict `pruned`

- **State:** fixed
- **Found by:** the simulation of whole nodes, with seed 187 at `60bcabc1`
- **How it showed:** A running member's file of the record was cut to 512 bytes. The member filled one hole and stayed
  ready. Later it answered `pruned` for the verdict on an early promise, all through 30 s of asking, although it had
  pruned nothing.
- **Cause:** It lacked blocks 5 to 8, and block 8 was damaged on the other members too. A repair goes from a hole's last
  block to its first, so it got no further, and the whole hole counted as lost.
- **Fix:** If no member has a hole's last block, the repair goes on with the earlier blocks whose hashes it still knows.
  And a hole is never `pruned`, on a chain either. It is `unavailable`, with the blocks that the node lacks, so callers
  ask another node. A chain notes its first block that is not pruned in the file `first-kept`, so a restart knows a hole
  at the start too. It calls a block `pruned` only if it has pruned that itself, or if a keeper says so: an empty disk asks them.
- **Fix of the rest:** A node also asks every member by number, and says `lost` for the blocks that all deny. It asks again
  every 10 s, or for the record every minute, so a disk that comes back ends that. A silent member leaves the answer
  `unavailable`. So does a block that a member has, and whose hash was lost with the next. We first took such a block if
  most members named it alike. But damage could have left them all with a block that was sealed anew, so that went again.
- **Cost:** One request to each member for each such block. After a restart the node no longer knows those hashes, so
  only the other nodes serve those blocks. A chain writes one small file whenever it prunes. If no keeper answers a chain with an empty disk, pruned blocks are
  `unavailable` there until it prunes one itself.
- **Attempt:** A first patch added the reason `lost` only for the last block of a hole. Keepers were asked for a block by
  its hash, and the hash of the one before was lost with it.
- **Test:** `TestABlockIsCalledLostOnlyWhileEveryMemberDeniesIt`, `TestABlockOfTheRecordIsCalledLostOnlyWhileEveryMemberDeniesIt`,
  `TestABlockThatNoMemberHasKeepsNoEarlierOneFromItsRepair`, `TestARestartedNodeCallsNoDamagedBlockPruned`,
  `TestABlockThatNoRepairBroughtBackIsNotCalledPruned`, `TestAChainThatRestartsWithoutItsOldestBlockDoesNotCallItPruned`,
  `TestAChainOnAnEmptyDiskCallsOnlyThoseBlocksPrunedThatAKeeperPruned`.
