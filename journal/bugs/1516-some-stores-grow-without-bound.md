# 1516. Some stores grow without bound

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** An EVM chain, an archive oracle's memory, the rows that payouts add, the logs that overrides leave, and the
  cashbook's lists of payouts and paid promises are never pruned (G42).
- **How it showed:** An EVM chain prunes nothing, and gets no promises at 32 GiB. An archive oracle takes 25 MB more
  memory a day. Payouts add rows beyond `max_accounts`, and an override leaves the old log. Bug 1585 is the same.
- **Cause:** Each keeps data that nothing else has.
- **Fix:** None was tried. Pruning an EVM chain is a feature, and the oracle needs its index on disk. Refusing a payout
  would withhold a penalty. An overridden log may be the only evidence of lost promises, and only a command of the
  operator leaves one.
- **Test:** `TestAPayoutAddsNoRowToFullTables` is expected to fail. No test shows the other stores.
