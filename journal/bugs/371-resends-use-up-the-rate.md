# 371. A client's resends for a halted chain get its payments on healthy chains refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a public network, a batch of 100 requests for a paused chain had lost an answer. For 10 s, about
  half of the same client's other payments ended in `rate_limited`, in both clients.
- **Cause:** No refusal settles a request that may have run, so the whole batch was sent again every 100 ms.
- **Fix:** After an attempt that leaves only refused calls, a client waits 1 s. It still goes on at once after a failure
  of the node.
- **Cost:** Such a request gets its receipt up to 1 s later. Each of them still takes one unit a second, so over 500 at
  once use up a public rate limit.
- **Test:** `TestResendsForAHaltedChainLeaveTheRateToOtherCalls` and its counterpart in the SDK, which fail without the
  fix.
