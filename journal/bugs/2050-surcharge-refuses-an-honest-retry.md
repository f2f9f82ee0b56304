# 2050. The surcharge got a client's retry after `underpriced` refused

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** On an idle network, a bundle of 220 KB got `underpriced`, and its retry at the named price got
  `rate_limited`.
- **Cause:** The fix of bug 43 took refusals for price and capacity for the client's fault. It also charged from the
  first refusal on, so `nonce_too_high` behind an underpriced request would have had the same effect.
- **Fix:** Refusals for price, capacity or full tables have no surcharge. Of the others, one burst of requests is
  excused in every 20 s.
- **Cost:** A flood of large underpriced requests costs only its units, as in release 4: see bug 43. A client with more
  than a burst of large requests behind gaps in 20 s still pays.
- **Test:** `TestALargeRequestThatTheBookRefusesCostsItsClientMore`, which fails without the fix.
