# 130. Anyone can use up a sender's rate at a quiet gateway, by repeating its requests

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After 350 repeats at another gateway, the sender got only `rate_limited` there for 6 s.
- **Cause:** The gateway took any promise with a higher number than it had seen for a new one.
- **Fix:** The leader says which outcomes are repeats, and only the others are charged. A sender that is over its rate
  still gets the promise of a repeat: its request becomes a look-up.
- **Cost:** The wire version rose. A request over the rate is refused only after a round trip.
- **Test:** `TestARepeatCostsItsSenderNothingAtAGatewayThatHasSeenNoPromise` and `TestOnlyNewPromisesSpendASendersRate`,
  which fail without the fix. The tester's script now passes.
