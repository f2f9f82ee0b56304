# 157. After a sequencer outage of four minutes, the documented resend calls a payment that was made an "invalid receipt"

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The resend got the old promise, and both clients rejected it because most of its claim window had
  passed.
- **Cause:** The clients took every receipt for a new one, and did not ask whether its promise was in the record.
- **Fix:** The fix of bug 156: such a receipt is accepted once its promise is in the record.
- **Cost:** A hidden promise of this kind is rejected 3 s later than before.
- **Test:** `TestAReceiptThatLooksTooLateToClaimIsAcceptedIfItsPromiseIsInTheRecord` and its counterpart in the SDK,
  which fail without the fix. The tester's script now passes.
