# 283. While one gateway lags, a leader that loses the healthy one keeps the lead

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One gateway lagged by 6 s, and the leader's link to the other was cut. No request got a receipt.
- **Cause:** Since the fix of bug 263, followers left a lagging gateway out of their count, and the leader did not.
- **Fix:** Every replica reports the names of the gateways to which it has quick links. When a leader compares itself
  with a follower, a slow link of its own counts only if that follower's is quick. A starved leader compares in the same
  way.
  Bug 303 showed that this was not enough, and changed it.
- **Cost:** A field of a message has changed.
- **Test:** `TestALaggingGatewayDoesNotMakeUpForOneThatTheLeaderHasLost`, which fails without the fix. The tester's
  script now passes.
