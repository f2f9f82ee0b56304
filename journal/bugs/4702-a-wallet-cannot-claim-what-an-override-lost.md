# 4702. A promise that an override has lost was paid only to a holder who claimed it

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** A plain wallet holds no receipt, so its lost promise got neither a verdict nor a penalty. In an earlier check, five receipts had no verdict after two overrides.
- **Cause:** Only the lost log and the client had the promise.
- **Fix:** A gateway keeps each receipt until the leader says that the record has its statement. When a leader names a later log, it claims those that are left.
  After 5 s without a leader it saves them, so that they outlive its restart.
  [Bug 4703](4703-a-lost-promise-needs-a-holder.md) has since moved them to its disk.
- **Cost:** Two fields in the leader's heartbeat, and a file in a gateway's data directory. A gateway keeps the leader's answers for about 2 s longer, with 64 more bytes for each receipt, and at most 262,144 of them, or about 100 MB, as while
  settlement is down or the leader runs release 6. It also claims promises that were kept, and the record tracks each claim for 7 days.
- **Test:** `TestAWalletIsPaidForAPromiseThatAnOverrideHasLost`, `TestReceiptsOutliveTheGatewayUntilTheyAreClaimed` and `TestOnlyTheReceiptsThatAnOverrideMayHaveLostAreClaimed`. The simulation of whole nodes now also
  judges each claimed promise that no user holds.
