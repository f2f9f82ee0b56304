# 240. `finalized` is behind a block that an oracle has already judged

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** Just after an `honored` verdict, `finalized` was before the promise's block in 26 of 90 reads.
- **Cause:** A chain asks settlement only every 100 ms which blocks are final, and answered from its last status.
- **Fix:** While a sealed block is not known to be final, a read of `finalized` or `safe` waits for a new status. If
  none comes within 300 ms, or 64 reads wait already, it gets the last block that is known to be final, which may be
  behind but is never wrong.
- **Cost:** About half of those reads take 100 to 200 ms longer.
- **Test:** `TestFinalizedIsNotBehindWhatAnOracleHasSaid`, which fails without the fix.
  On the real system, none of 90 reads was behind.
