# 1100. A look-up says `broken` for a transaction that has a newer promise

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), by reading
- **How it would show:** A promise breaks, and its transaction is sent again and promised. Before that promise is in the record,
  a look-up reaches no sequencer that can search. It gives the old promise, as `broken`. Whoever then pays with a new nonce pays twice.
- **Cause:** In `internal/gateway/history.go`, a failed search of the newer promises is an error only if the record has no promise.
- **Fix:** The answer is `unavailable` in both cases.
- **Cost:** No look-up says `broken` while the sequencers are down, though `keelhaul_getVerdict` does.
- **Test:** `TestATransactionIsNotCalledBrokenWhileItMayHaveANewerPromise`
