# 400. A burst of `Verdict` calls makes the gateway reset the Go client's own requests

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One client sent 100 requests that lacked funds, and read 200 verdicts at the same time. Its
  connections exceeded the 100 of an address, so the gateway reset some, which turns refusals into `outcome_unknown`.
- **Cause:** Left over by the fix of bug 382. The polls of `WaitVerdict` took turns, but direct calls of `Verdict` did
  not. In the SDK they do.
- **Fix:** A client reads at most 32 verdicts at once, of which at most 16 are polls. The rest wait for a turn, within
  their ten seconds.
- **Cost:** At 80 ms from its node, one client reads at most 400 verdicts a second. The other reads, such as `Slots` and
  `Balance`, still take no turns, so a program must itself keep its bursts of those within its limit of connections.
- **Test:** `TestABurstOfVerdictsTakesTurns`, which fails without the fix.
