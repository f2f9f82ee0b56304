# 4018. Once an archive has a gap, a wait for a verdict gives up on a lost receipt, and never claims it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After an override, `keelhaul verdict --wait` and `waitForVerdict` ended at once in `lost`, for a gap that was
  far older than the promise. Nothing was claimed or paid.
- **Cause:** Both waits claimed first after `pruned`, but took `lost` as final. And an oracle answered `lost` for any number
  without a statement, wherever its gap was.
- **Fix:** Both clients treat `lost` as `pruned`: they ask the other nodes, and a wait claims before it believes either. The fate
  of a transaction in a lost block is `pruned`.
- **Cost:** None.
- **Test:** `TestAPromiseThatIsNotInTheRecordIsClaimed`, and `sdk/test/unknown.test.ts`.
