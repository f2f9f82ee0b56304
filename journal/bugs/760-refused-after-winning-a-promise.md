# 760. A wallet's call is told that it was refused, although it won a promise

- **State:** fixed
- **Found by:** the simulation of whole nodes, once its seeds removed chains
- **How it showed:** All sequencers lost power just after they had admitted a wallet's transaction, and its promise broke.
  The chain was closed meanwhile. The call got `unknown_chain`, and its sender was paid for a promise of which it never
  heard. A paused or lagging chain does the same.
- **Cause:** The gateway sends the request again, and the book tries to renew a wallet's broken promise. If that was
  refused, the book gave the refusal, and did not look whether this very call had won the promise.
- **Fix:** Such a copy gets its promise, so the wallet gets `promise_broken`.
- **Cost:** none
- **Test:** `TestACallWhosePromiseBrokeAndCannotBeRenewedGetsThatPromise`
