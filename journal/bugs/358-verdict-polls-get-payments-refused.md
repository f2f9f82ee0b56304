# 358. A client's polls for verdicts use up the rate that its payments need

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With the public limits, a Go client made 100 payments a second, a fifth of its rate, and waited for
  each verdict. 195 of 1,000 payments got `rate_limited`.
- **Cause:** Each wait polls five times a second, and polls and payments took from the allowance alike.
- **Fix:** At a gateway, `keelhaul_getVerdict` gets only the rate that the client's other calls can spare: it waits
  while half a second of the rate is spent in advance, and is refused if that would last over a second. The other half
  of the burst remains for payments and claims. Above half of the rate, payments can still be refused (bug 386).
- **Cost:** A client that polls at its limit has half the burst for its other calls. Its polls take up to a second
  longer, and a batch of polls can be refused in part.
- **Test:** `TestPollsForVerdictsLeaveTheRateThatRequestsNeed`, which fails without the fix.
- **Since then:** Polls, events and claims each have [a rate of their own](../crowds.md#rates), which ends that cost.
  `TestWaitingForVerdictsHasRatesOfItsOwn` checks it.
