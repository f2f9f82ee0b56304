# 67. A chain with a long backlog keeps other chains' blocks out of the record

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** While a chain posted days of empty blocks, kept promises on other chains passed their deadlines and
  were paid.
- **Cause:** One chain could take all of a settlement block's places. Members also read a whole log entry for each empty
  block, which delayed every chain's blocks by seconds.
- **Fix:** The chain with the least in the open block goes next, and keeps to an equal share until the entry that ends
  the block. Empty blocks are no longer looked for in the log.
- **Cost:** none
- **Test:** `TestABacklogKeepsNoOtherChainOutOfTheOpenBlock` and
  `TestEveryByteOfABlocksStatementsAndHashesHasItsOrigin`, which fail without the fix. The testers' three scripts now
  pass. Two of them start a new network with a chain down, for which the sequencers now wait (bug 69). They were adapted
  to run that chain, cut off from settlement, until service has begun.
