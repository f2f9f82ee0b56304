# 465. Over a distant link, one Go client still opens over 100 connections

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** In the case of bug 400, with a round trip of 80 ms, the client had about 130 connections. The
  gateway reset some, so about 30 of 100 requests ended in `outcome_unknown` instead of their refusal.
- **Cause:** Turns bound the calls, not the connections. In Go, a call that has begun to dial takes any connection that
  is free sooner, and its dial goes on.
- **Fix:** Each connection has an `http.Transport` to itself, which one call uses at a time, so there are never more
  connections than there have been calls at once. A TLS handshake now ends with its call; an abandoned one used to keep
  its socket for ever. Two earlier fixes set a limit of 98 connections, and were undone: one for each client caused bug
  482, and one for the process caused bug 489. With no limit, no call waits, and no node looks silent for that.
- **Cost:** None was measured. Several clients that are busy at once in one process still add up.
- **Test:** `TestAClientDialsNoMoreConnectionsThanAGatewayAllows` and
  `TestAbandonedHandshakesDoNotKeepAClientFromDialing`.
