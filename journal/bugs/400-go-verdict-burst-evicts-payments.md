# 400. A burst of `Verdict` calls makes the gateway reset the Go client's own requests

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** One client sent 100 requests that lacked funds, and read 200 verdicts at the same time. Its
  connections exceeded the 100 of an address, so the gateway reset some, which turns refusals into `outcome_unknown`.
- **Cause:** Left over by the fix of bug 382. The polls of `WaitVerdict` took turns, but direct calls of `Verdict` did
  not. In the SDK they do.
- **Fix:** A client reads at most 32 verdicts at once, of which at most 16 are polls. The rest wait for a turn, within
  their ten seconds.
- **What remains:** The other reads of both clients, such as those of slots and balances, still take no turns. One limit
  for all reads would let an outage of settlement hold up the reads that a payment needs.
- **Cost:** At 80 ms from its node, one client reads at most 400 verdicts a second.
- **Test:** `TestABurstOfVerdictsTakesTurns`, which fails without the fix. `TestABurstOfOtherReadsTakesTurns` shows what
  remains, and is expected to fail.
