# 312. At the public rate limit, the TypeScript SDK's polls crowd out its claims

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With thousands of receipts to claim at a member that allows 500 units a second, some were not
  claimed before their window closed. The Go client had the same mistake, and lost 5,370 of 6,000.
- **Cause:** `waitForVerdict` kept polling while claims were `rate_limited`, and repeated a claim that had succeeded
  whenever a poll failed.
- **Fix:** After a claim is `rate_limited`, the client polls for no verdict for 2 s, and repeats the claim after 1 s.
  Once a claim has been answered, only a verdict that was read leads to another. The Go client does the same.
  Bug 345 came of this, and changed it.
- **Cost:** Verdicts are learned later while claims wait. Separate clients at one address do not yield to each other.
- **Test:** "polls leave a rate limit to the claims" in the SDK and `TestPollsLeaveARateLimitToTheClaims`, which fail
  without the fix. The tester's script now passes, also with the Go client in the SDK's place.
