# 441. A chain's rebuild gives up intact final blocks that no member remembers

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 364
- **How it showed:** The members had pruned a quiet chain's early blocks, and were then upgraded, or given new disks.
  One sector of that chain's log was lost. Its rebuild gave up the intact transactions before that sector for good.
  Earlier versions kept them.
- **Cause:** The fix of bug 364 withdrew whatever no member confirmed. A member has no fingerprints from before this
  version, or before its present disk.
- **Fix:** That part of the fix is undone, because an ordinary fault lost the only copy of those transactions. A chain
  keeps the blocks that its disk holds as final, unless a member contradicts them.
- **Cost:** It reopened a case of bug 364, which successors have closed since: a disk of a lost history has another
  genesis, and its manifest is refused. Two histories under one genesis arise only as in bug 418, or by a wrong waiver or `--end`.
- **Test:** `TestARebuildKeepsTheFinalBlocksThatNoMemberRemembers`, which fails without the fix. The tester's script
  passes.
