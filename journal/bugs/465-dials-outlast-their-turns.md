# 465. Over a distant link, one Go client still opens over 100 connections

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** In the case of bug 400, with a round trip of 80 ms, the client had about 130 connections. The
  gateway reset some, so about 30 of 100 requests ended in `outcome_unknown` instead of their refusal.
- **Cause:** Turns bound the calls, not the connections. In Go, a call that has begun to dial takes any connection that
  is free sooner, and its dial goes on.
- **Fix:** Each client has its own connections, at most 98 to one node, counting those that are being dialed. The
  probes of a large retry stay outside that limit, because a probe that waits would make its node look silent.
- **Cost:** The clients of one process no longer share connections. Those of a client that is dropped close when it is
  collected, or after 30 s.
- **Test:** `TestAClientDialsNoMoreConnectionsThanAGatewayAllows`, which fails without the limit. The tester's script
  now passes.
