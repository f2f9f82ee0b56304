# 1516. Some stores grow without bound

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** The rows that payouts add, and the
  cashbook's lists of payouts and paid promises are never pruned (G42).
- **How it showed:** An EVM chain prunes nothing, and gets no promises at 32 GiB. An archive oracle takes 25 MB more
  memory a day. Payouts add rows beyond `max_accounts`, and an override leaves the old log. Bug 1585 is the same.
- **Cause:** Each keeps data that nothing else has.
- **Fix:** `archive_mib` and `archive_for` bound an archive, and so its memory. An unbounded one would need its index on disk.
  A sequencer keeps `old_logs` overridden logs, by default four, since one may be the only evidence of lost promises.
  An EVM chain [is pruned](../evm-for-ever.md). Refusing a payout would withhold a penalty.
- **Test:** `TestAPayoutAddsNoRowToFullTables` is expected to fail.
  `TestOldStatesAndBlocksArePrunedAndAllOthersStayWhole`,
  `TestAnArchivePrunesOnlyBeyondTheBoundsOfArchives` and `TestOnlyTheNewestLogsThatOverridesHaveLeftAreKept` pass.
