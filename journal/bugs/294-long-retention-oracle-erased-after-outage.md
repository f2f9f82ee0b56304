# 294. An oracle that keeps a longer history than the members erases all of it after one outage

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Verdicts that only this oracle still had were `pruned` after it had been down until the members had
  pruned its next block.
- **Cause:** The fix of bug 272 dropped a confirmed record, whatever the node's own limits allowed.
- **Fix:** A member states its limits of retention with its confirmation, which counts only if they are no lower than
  the node's. Otherwise the record is set aside, where `replay` and `archive` can read it. The node itself still answers
  `pruned` for it.
  Bug 307 showed that this was not enough, and changed it.
- **Cost:** Two more numbers in the header of a record stream that starts with a checkpoint. Such a node sets a record
  aside after each long outage.
- **Test:** `TestANodeThatKeepsMoreThanTheMembersSetsItsRecordAside`, which fails without the fix. The tester's script
  now passes.
