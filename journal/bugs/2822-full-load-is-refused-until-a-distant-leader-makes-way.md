# 2822. At full load, requests are refused until a distant leader has made way

- **State:** open
- **Found by:** an independent check
- **Kind:** slow or stopped
- **Known issue:** If the leader's links suddenly get 80 ms longer or more at 40,000 requests a second, thousands of requests can be
  refused, most as `overloaded`, in the 2 s until the lead has moved (G58).
- **How it showed:** With 80 ms, 7,000 to 16,000 refusals in each of [three runs](../runs/check-of-who-leads.md). With 150 ms, 31,000 to 37,000.
- **Cause:** Receipts take 400 ms and more just after the change, and the gateways' budgets and queues fill before the leader has waited
  out its patience. A patience that shrinks as the gain grows should help, and was not tried.
- **No test:** It needs the full load. Play `workloads/slow.json` with `"ms": 80` for the leader's distance.
