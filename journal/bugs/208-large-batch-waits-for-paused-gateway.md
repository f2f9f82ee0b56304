# 208. One paused gateway holds a pipeline for two minutes

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A request of 1.9 MB, and a payment behind it, took 124 s although the other gateway was healthy.
- **Cause:** The fix of bug 88 let a retry wait 1 s for each 32 KiB, whether or not the node was alive.
- **Fix:** While such a retry waits, both clients send the node an empty request every 2 s, and leave it if one goes
  unanswered for 5 s.
- **Cost:** The last attempt may end about 7 s after the call's 10 s. A link that delayed a small request by 5 s during
  an upload counted as silent, so the fix of bug 229 gives each probe but the first 30 s.
- **Test:** `TestTheRetryOfALargeCallLeavesAPausedGateway` and its counterpart in the SDK, which fail without the fix.
  The tester's script now passes.
