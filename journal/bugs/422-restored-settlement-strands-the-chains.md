# 422. After settlement is restored from a backup, the chains never reopen

- **State:** fixed
- **Found by:** two independent testers
- **How it showed:** The other nodes were given backups that were 8 s older than settlement's, as the runbook said. All
  six chains then failed to rebuild, for good. A busy chain could not use its own later disk either.
- **Cause:** A chain needs the accounts of settlement's last final block. An older disk lacks transactions, and a later
  one took every status for a stale one. So only backups of one instant fitted together.
- **Fix:** A chain that starts posts again, from its log, the final blocks that settlement lacks. If settlement has
  another block than the disk, the chain stops (bug 364). The runbook now leaves the chains their disks, so final
  payments outlive the restore. It also says in which order to take backups.
- **Cost:** Settlement's backup must not be older than a chain's oldest block, unless that chain has a backup that
  reaches back to it.
- **Test:** `TestAChainThatStartsPostsAgainTheFinalBlocksThatSettlementHasLost`, which fails without the fix. With the
  new steps, the tester's case kept the receipts of all payments on real processes.
