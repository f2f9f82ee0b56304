# 1340. The stream of receipts skipped its first promises

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the first gateway paused, both clients lost 7 of 20 promises, with no error.
- **Cause:** A stream had no position until its first notification, and asked the next gateway for "from now".
- **Fix:** A position that comes over 300 ms after the start of the loop is not believed. The stream then takes one from
  the record, as the streams of promises and verdicts do.
- **Cost:** Such a stream begins a few seconds early, and needs settlement once. A promise of its first 300 ms can still
  count as made before its start.
- **Test:** `TestAStreamOfReceiptsThatStartsLateSkipsNone`, `sdk/test/sequenced.test.ts`
