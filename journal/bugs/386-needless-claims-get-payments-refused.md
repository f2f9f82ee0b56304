# 386. At over half of its rate, a client that waits for each verdict at a gateway reads none, and has payments refused

- **State:** open
- **Found by:** an independent tester
- **How it showed:** With the public limits, a Go client made 300 payments a second, and called `WaitVerdict` for each.
  After some seconds it read no verdict, and a tenth of its payments got `rate_limited`. At 250 a second only the
  verdicts stopped. 150 a second worked.
- **Cause:** A payment and one poll take two units, so such a client needs all of its 500 units a second, or more. A
  wait that gets no poll through in 3 s claims its promise, which takes a unit too. Payments and claims then leave
  nothing for polls, which get only the spare rate (bug 358), so every later promise is claimed as well. The SDK has the
  same design.
- **Fix:** None. Delaying such claims, or giving them only the spare rate, would let a hidden promise's window close, as
  in bugs 312 and 344. A separate allowance for claims would double what one address can cost a gateway. What is left to
  try is to let all waits of a client share one stream of events, in place of a poll each. Until then, a busy client
  needs an API key, or settlement members for its waits.
- **Cost:** none
- **Test:** `TestVerdictsAreReadAtAGatewayWhoseRateClaimsUseUp`, which is expected to fail.
