# 465. Over a distant link, one Go client still opens over 100 connections

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** In the case of bug 400, with a round trip of 80 ms, the client had about 130 connections. The
  gateway reset some, so about 30 of 100 requests ended in `outcome_unknown` instead of their refusal.
- **Cause:** Turns bound the calls, not the connections. In Go, a call that has begun to dial takes any connection that
  is free sooner, and its dial goes on.
- **Fix:** The clients of a process share at most 98 connections to one node, counting those that are being dialed.
  Calls beyond 98 at once, which take several clients, stay outside that limit, as do the probes of a large retry,
  because a call that waits would make its node look silent. At first each client had its own connections, which caused
  bug 482.
- **Cost:** none
- **Test:** `TestAClientDialsNoMoreConnectionsThanAGatewayAllows`, which fails without the limit. The tester's script
  now passes.
