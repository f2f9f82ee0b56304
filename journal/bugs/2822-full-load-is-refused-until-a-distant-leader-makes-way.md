# 2822. At full load, requests are refused until a distant leader has made way

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 80 ms, 7,000 to 16,000 refusals in each of [three runs](../runs/check-of-who-leads.md). With 150 ms, 31,000 to 37,000.
- **Cause:** Receipts take 400 ms and more just after the change, and the gateways' budgets and queues fill before the leader has waited
  out its patience. The gateways then took their queues for a flood.
- **Fix:** The patience shrinks as the gain grows. A leader that is outbid says so in its heartbeats, and its gateways then treat their
  queues as in a failover. See [quickest-leads.md](../quickest-leads.md#one-rule).
- **Cost:** Requests wait for up to 1.25 s longer before a flood is refused, if a leader is outbid just as it begins.
- **Test:** `TestTheSlowerALeaderIsTheSoonerItMakesWay` and `TestNothingIsShedWhileASlowLeaderMakesWay`.
