# 489. One paused gateway locks a Go process out of its balancer

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 482
- **How it showed:** A gateway with TLS was paused, and the balancer moved to a healthy one. The client got no receipt
  for the 37 s that were watched, nor did a new client in that process.
- **Cause:** Abandoned TLS handshakes kept all 98 places of the limit of bug 465.
- **Fix:** The fix of bug 465 is undone.
- **Cost:** Bug 465 was open again, until it got a fix without a limit.
- **Test:** `TestAbandonedHandshakesDoNotKeepAClientFromDialing`, which fails with that limit.
