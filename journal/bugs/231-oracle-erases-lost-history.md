# 231. After a restore, an oracle that holds the only copy of the lost blocks erases them once the members prune

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Every node but the oracles was restored from a backup. The oracles logged "two different records".
  Once the members had pruned the oracles' next block, both oracles erased their records, with a judged promise.
- **Cause:** The fix of bug 214 only made the oracle not ready. It went on pulling, and took a checkpoint, which comes
  with no block that it could compare with its own.
- **Fix:** A store that sees its newest block contradicted takes no checkpoint until a source continues that block. That
  cannot help a node that was down until the members had pruned, and neither can a mark of the restore: members that
  start on a backup cannot tell that from a restart. So a store now erases no block that it gives up. It first links its
  blocks and its checkpoint into a new directory under `set-aside`, which `replay` and `archive` can read. That also
  covers a member that wrongly claims to have pruned, and blocks that have lost their checkpoint.
- **Cost:** A node that has seen the contradiction needs an empty disk from the operator. Each time that a node stays
  away until the others have pruned its next block, up to `retain_mib` stays on its disk until the operator deletes it;
  the node logs a warning. On a file system without hard links it stops instead. That filled disks, so a record that
  the members confirm as their own history is no longer kept (bug 272).
- **Test:** `TestALostHistoryIsNotGivenUpForACheckpoint`, `TestAnOracleThatHoldsALostHistoryIsNotReady`,
  `TestALostHistoryIsKeptByANodeThatStartsAfterTheOthersHavePruned` and
  `TestEveryRecordThatIsGivenUpIsSetAsideWithItsCheckpoint`, which fail without the fix. The tester's script now passes.
  So does a copy of it in which the oracles are down until the members have pruned.
