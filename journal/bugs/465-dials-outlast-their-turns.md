# 465. Over a distant link, one Go client still opens over 100 connections

- **State:** open
- **Found by:** an independent tester
- **How it showed:** In the case of bug 400, with a round trip of 80 ms, the client had about 130 connections. The
  gateway reset some, so about 30 of 100 requests ended in `outcome_unknown` instead of their refusal.
- **Cause:** Turns bound the calls, not the connections. In Go, a call that has begun to dial takes any connection that
  is free sooner, and its dial goes on.
- **Fix:** Two attempts ended this bug, and were undone, because each did more harm. A limit of 98 connections for each
  client caused bug 482. One limit for the process caused bug 489. A call that waits for a connection also makes its
  node look silent.
- **Cost:** none
- **Test:** `TestAClientDialsNoMoreConnectionsThanAGatewayAllows` is expected to fail.
- **Known issue:** In a burst over a distant link, a Go client can open over 100 connections. The gateway resets some,
  and their requests can end in `outcome_unknown`. Send them again.
