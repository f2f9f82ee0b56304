# 1906. The Go client gives one payout another's tag

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Two equal payouts ended unknown. Both repeats were confirmed, and one payout was made.
- **Cause:** A repeat that could not be sent returned the last payout with its nonce, whichever call that was of.
- **Fix:** The client remembers each call's payout, and returns no tag but the caller's.
- **Cost:** none
- **Test:** `TestARepeatThatStaysUnknownReturnsItsOwnPayout`, which fails without the fix.
