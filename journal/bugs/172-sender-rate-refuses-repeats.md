# 172. A sender that is over its rate cannot get its existing promise again

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `sender_rate = 20`, a repeat got `rate_limited` for 9 s after a batch of 200.
- **Cause:** The gateway refused before anyone knew that the request was a repeat.
- **Fix:** A request over the rate becomes a look-up, and is refused only if that finds no promise.
- **Cost:** Such a refusal takes a round trip to the leader.
- **Test:** `TestOnlyNewPromisesSpendASendersRate`, which fails without the fix. The tester's script now passes.
