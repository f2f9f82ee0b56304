# 382. A burst from many accounts makes the Go client turn plain refusals into `outcome_unknown`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On a public network, 300 pipelines of one client each sent a request that lacked funds. Up to a
  third ended in `outcome_unknown`.
- **Cause:** Each call opened a connection. The gateway reset those beyond 100, and a call that was reset may have run.
- **Fix:** A client has at most 48 requests, batches or look-ups of receipts under way, and 8 reads of each chain, so
  that a halted chain holds up no other. The rest wait for a turn, within their ten seconds. Since bug 395,
  pending nonces count among the 48.
- **Cost:** With a round trip of 15 ms, one client makes about 3,000 calls of `Promise` a second; a pipeline's batch
  counts as one. A client that fills the turns of requests, polls, claims and four chains at once still exceeds 100
  connections.
- **Test:** `TestABurstOfRequestsTakesTurns`, which fails without the fix.
