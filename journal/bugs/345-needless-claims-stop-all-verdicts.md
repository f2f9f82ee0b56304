# 345. Claims of recorded promises keep all verdicts from being read

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A client of an honest network waited for 600 new verdicts a second, at a member that allows 500
  calls. After some seconds it read no verdict at all. Both clients did so.
- **Cause:** Since the fix of bug 312, each claim that was `rate_limited` stopped all polls for 2 s. Without polls every
  promise was claimed, so the claims stayed over the limit.
- **Fix:** Claims never stop polls. Each kind of call pauses only after a refusal of its own kind, for a rate limit or
  overload: polls for 1 s, and claims for 250 ms. So claims get most of a rate limit, and polls the rest.
- **Cost:** A promise whose verdict cannot be read within 3 s is still claimed, since it may be hidden. While such claims
  alone exceed a member's limit, about 50 verdicts are read a second. At a gateway none are. Waits that share a feed
  need neither polls nor such claims, and the others still do: see bug 386.
- **Test:** `TestVerdictsAreReadWhileClaimsAreRateLimited`, and "verdicts are read while claims are rate-limited" in the
  SDK, which fail without the fix.
- **Since then:** Polls, events and claims each have [a rate of their own](../crowds.md#rates), which ends that cost.
  `TestWaitingForVerdictsHasRatesOfItsOwn` checks it.
