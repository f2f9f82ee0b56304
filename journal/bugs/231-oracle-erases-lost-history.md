# 231. After a restore, an oracle that holds the only copy of the lost blocks erases them once the members prune

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** Every node but the oracles was restored from a backup. The oracles logged "two different records".
  Once the members had pruned the oracles' next block, both oracles erased their records, with a judged promise.
- **Cause:** The fix of bug 214 only made the oracle not ready. It went on pulling, and took a checkpoint, which comes
  with no block that it could compare with its own.
- **Fix:** A store remembers that its newest block was contradicted, by a member's newest block or by the parent of a
  pulled block. It takes no checkpoint until a source continues that block. The mark is in memory only. Saving it was
  not attempted, and would not help a node that was down throughout: that needs the old blocks to be set aside at every
  rebuild, or the members to keep the hashes of pruned blocks.
- **Cost:** Such a node no longer joins the new history by itself, and needs an empty disk from the operator.
- **Test:** `TestALostHistoryIsNotGivenUpForACheckpoint` and `TestAnOracleThatHoldsALostHistoryIsNotReady`, which fail
  without the fix. The tester's script now passes. `TestALostHistoryIsKeptByANodeThatStartsAfterTheOthersHavePruned` is
  expected to fail.
- **Known issue:** After settlement is restored from a backup, an oracle or member that holds the lost blocks erases
  them if it starts, or regains contact, only after the members have pruned its next block. Copy its disk first.
