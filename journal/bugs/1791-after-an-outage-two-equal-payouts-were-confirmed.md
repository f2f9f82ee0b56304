# 1791. After an outage, two equal payouts were confirmed and one was made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Both were repeated with the nonce that they had printed, and both exited with 0.
- **Cause:** The tag of the fix of 1324 lived only within one call.
- **Fix:** An unknown outcome names the tag beside the nonce. A repeat with it asks the record whose the payout is.
- **Cost:** One more call in such a repeat. A repeat that leaves the tag out still accepts any equal payout.
- **Test:** `TestTheRepeatOfAPayoutWithItsTagTakesNoEqualOneForItsOwn`, `sdk/test/outcomes.test.ts`
