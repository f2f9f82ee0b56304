# 66. With slow commits, settlement makes blocks but records no statement

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 220 ms between the members, nothing was recorded, the sequencers sold on, and kept promises
  were later paid.
- **Cause:** The leader asked for statements only while no entry was pending, and one always was. Actions likewise
  waited for a moment that never came. The sequencers never looked at how long statements wait.
- **Fix:** The leader waits to ask only while an entry with statements is pending. Actions go in if the block writer has
  been idle since the last entry. Sequencers answer `unavailable` once a statement has waited for over half the grace
  period, counted in blocks. Bug 64 has the wrong verdicts.
- **Cost:** Selling stops while settlement cannot keep up with the statements.
- **Test:** `TestWithSlowCommitsStatementsAndActionsStillGetIn` and
  `TestNothingIsSoldWhileSettlementMakesBlocksWithoutTheStatements`, which fail without the fix. The tester's script now
  passes.
