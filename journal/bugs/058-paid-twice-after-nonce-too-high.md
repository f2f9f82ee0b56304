# 58. A caller who resends after `nonce_too_high` pays twice if a gateway was paused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The second gateway refused a batch, the caller sent its calls again, and the first gateway then
  forwarded its copy. A payee got 2 ether for 1.
- **Cause:** Both clients reported a refusal as final although an earlier attempt could still be admitted. This is also
  the clients' side of bug 6.
- **Fix:** After an unclear attempt, a refusal is final only if the request is wrong, or if another transaction has used
  one of its nonces in a final block. Otherwise the client asks on for 10 s, and ends in `outcome_unknown`. It remembers
  such requests, so a later call for one is treated alike. A pipeline's next request still takes the nonce that the
  network expects: only one transaction can have it, they always differ (bug 59), and nothing else can end the doubt
  about a request that keeps being refused.
  A node's objection to a whole message still counted as final: see bug 209.
- **Cost:** After an unclear attempt, a lasting refusal takes 10 s and holds up its pipeline, and an underpriced request
  is not repriced.
- **Test:** `TestRetries`, `TestARefusalOfALaterCallDoesNotResolveAnUnknownOutcome` and their counterparts in the SDK,
  which fail without the fix. The tester's script now passes. Since the fix of bug 11 its TypeScript half leaves the
  paused gateway before it sends, so that half was also run, and passed, with that fix taken out.
