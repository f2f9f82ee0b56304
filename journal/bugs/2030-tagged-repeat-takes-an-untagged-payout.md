# 2030. A repeat with its tag takes another process's untagged payout for its own

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Two equal payouts were confirmed, and one was made.
- **Cause:** Since the fix of bug 1901, a repeat accepted an equal payout with no tag. That may be its caller's own untagged
  repeat, or another process's payout.
- **Fix:** Both clients say `outcome_unknown` then, in a repeat and in a wait. The message tells the caller how to decide.
- **Cost:** No further repeat settles that outcome.
- **Test:** `TestTheRepeatOfAPayoutWithItsTagTakesNoEqualOneForItsOwn`, and its counterpart in the SDK.
