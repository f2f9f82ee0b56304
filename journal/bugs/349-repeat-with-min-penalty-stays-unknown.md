# 349. A repeat with a higher `minPenalty` is told that its outcome is unknown, and gets no receipt

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Both clients got the earlier promise's valid receipt, dropped it, and ended in `outcome_unknown`.
  Sending the request again unchanged, as that reason advises, gave the same.
- **Cause:** The clients took a penalty below `minPenalty` for a flaw of the receipt. The fix of bug 329 changed only
  the message.
- **Fix:** The receipt is checked without `minPenalty`. If it is valid and its penalty is too low, the call ends in
  `already_known`, and the error holds the receipt. It is no success, because a bridge must not advance more than the
  penalty covers. A gateway still gives a repeat its earlier promise, as G6 says.
- **Cost:** Callers that change `minPenalty` in a repeat have one more reason after which they must not pay again.
- **Test:** `TestARepeatWithAHigherMinPenaltyIsToldOfItsPromise` and its counterpart in the SDK, which now ask for the
  receipt, and fail without the fix.
