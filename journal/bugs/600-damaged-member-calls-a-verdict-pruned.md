# 600. A member whose record is cut short while it runs can call a verdict `pruned`

- **State:** partly fixed
- **Found by:** the simulation of whole nodes, with seed 187 at `60bcabc1`
- **Kind:** wrong answer
- **Known issue:** A block that every copy has lost is `unavailable` for ever, with no error of its own (G40).
- **How it showed:** A running member's file of the record was cut to 512 bytes. The member filled one hole and stayed
  ready. Later it answered `pruned` for the verdict on an early promise, all through 30 s of asking, although it had
  pruned nothing.
- **Cause:** It lacked blocks 5 to 8, and block 8 was damaged on the other members too. A repair goes from a hole's last
  block to its first, so it got no further, and the whole hole counted as lost.
- **Fix:** If no member has a hole's last block, the repair goes on with the earlier blocks whose hashes it still knows.
  And a hole is never `pruned`, on a chain either. It is `unavailable`, with the blocks that the node lacks, so callers
  ask another node. A chain notes its first block that is not pruned in the file `first-kept`, so a restart knows a hole
  at the start too. It calls a block `pruned` only if it has pruned that itself, or if a keeper says so: an empty disk asks them.
- **Still open:** A block that every node has lost has no error of its own. `TestAClientStopsAskingForABlockThatEveryCopyHasLost`
  is expected to fail.
- **Cost:** One request to each member for each such block. After a restart the node no longer knows those hashes, so
  only the other nodes serve those blocks. A client that asks for a block that every node has lost tries until its
  deadline. A chain writes one small file whenever it prunes. If no keeper answers a chain with an empty disk, pruned blocks are
  `unavailable` there until it prunes one itself.
- **Attempt:** [A patch](../lost-blocks.patch) adds the reason `lost`, for a block that every keeper has said it lacks.
  In a unit test it worked for a hole of one block. In a hole of two, the earlier block stayed `unavailable`: keepers
  are asked for a block by its hash, which was lost with the later block. A whole fix needs a new question, by number,
  and the same for the record. It must also allow for a disk that comes back. The patch was not kept.
- **Test:** `TestABlockThatNoMemberHasKeepsNoEarlierOneFromItsRepair`, `TestARestartedNodeCallsNoDamagedBlockPruned`,
  `TestABlockThatNoRepairBroughtBackIsNotCalledPruned`, `TestAChainThatRestartsWithoutItsOldestBlockDoesNotCallItPruned`,
  `TestAChainOnAnEmptyDiskCallsOnlyThoseBlocksPrunedThatAKeeperPruned`.
