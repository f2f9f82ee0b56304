# 485. While the oracles are down, a client's feed takes the rate that its payments need

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 386
- **How it showed:** With both oracles killed and the public limits, a Go client made 200 payments a second from 601
  accounts, and waited for every second verdict. About a tenth of the payments got `rate_limited`.
- **Cause:** The feed's list of beneficiaries is charged for its size, and a failed read was repeated at once at the
  next gateway, and every 100 ms. The SDK had the same mistake.
- **Fix:** A feed pauses for 2 s after each read that fails.
- **Cost:** When a gateway fails, a feed can be 2 s late, so some waits may claim their promises needlessly.
- **Test:** `TestAFeedRepeatsItsReadsSlowlyInAnOutage` and its counterpart in the SDK, which fail without the fix. The
  tester's script now passes.
