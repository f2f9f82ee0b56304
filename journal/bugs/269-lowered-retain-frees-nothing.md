# 269. Lowering `retain_mib` erases a chain's old blocks and frees none of their space

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the limit lowered to 256, a chain went from 674 to 665 MiB.
- **Cause:** A log keeps twice as many files for reuse as it has just pruned, so one large prune kept them all.
- **Fix:** A chain that starts with more than the limit allows prunes before it writes, and frees the files at once. So
  do members and oracles (bug 268).
- **Cost:** Such a start indexes the chain's history first, and so takes longer.
- **Test:** `TestAStartFreesTheBlocksThatALoweredLimitMakesSurplus`, in `internal/chain`, which fails without the fix.
  The tester's script now passes. The chain went from 674 to 268 MiB.
