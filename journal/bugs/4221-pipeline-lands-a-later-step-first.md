# 4221. After an unknown outcome, a pipeline lands step 2 without step 1, and after step 3

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** A batch of two steps was lost. The third took the first's nonce, and the repeat of the second was then
  promised behind it.
- **Cause:** After `outcome_unknown`, as after a refusal, the next request took the network's nonce, below transactions that were
  still alive.
- **Fix:** A client holds the nonces of the unknown requests that it has signed. A new request or withdrawal of that sender waits
  until they have promises or have expired. After a minute it gets `nonce_too_high`.
- **Cost:** After a request that was never admitted, and is not repeated, the next one on its chains waits about 8 s.
- **Test:** `TestNoRequestTakesANonceBelowOneOfUnknownOutcome`, and `sdk/test/batches.test.ts`.
