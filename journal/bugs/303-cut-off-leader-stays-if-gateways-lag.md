# 303. A leader that is cut off from every gateway keeps the lead, if the gateways are over 1 s from the followers

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With links of 1.2 s, and the leader's cut, 30 of 30 requests were `unavailable`.
- **Cause:** Since the fix of bug 263, followers reported only quick links, so a slow link counted no more than none.
- **Fix:** A replica also reports whether it has any link of under 2 s. A leader that has none hands over to it.
- **Cost:** A new field in a message.
- **Test:** `TestALeaderWithoutGatewaysHandsOverToAFollowerWithSlowOnes`, which fails without the fix. The tester's
  script now passes.
