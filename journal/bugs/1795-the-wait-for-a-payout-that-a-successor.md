# 1795. The wait for a payout that a successor had lost never ended

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `payout --wait` and the SDK were silent for ever, with the ether back in the ledger.
- **Cause:** Both polled for as long as the nonce was free.
- **Fix:** After 10 s of answers that lack the payout, the wait ends in `outcome_unknown`, and says to repeat it with
  its nonce. Comparing networks would have missed a client that was dialed afterwards.
- **Cost:** None.
- **Test:** `TestTheWaitForAPayoutThatTheRecordLacksEnds`, `sdk/test/outcomes.test.ts`
