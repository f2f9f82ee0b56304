# 4280. A bundle that outbid a waiting request with `mustSucceed` was overtaken by its sender's next payment

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** That payment, on the other chain of the bundle, got a false `nonce_too_high`, against G12.
- **Cause:** The first fix of bug 4039 let such a bundle pass the gateway's line, and it then held up nobody.
- **Fix:** No request passes a line any more. Those behind a request that waits go to the book in order, and its rules for rivals
  apply (bug 4279).
- **Cost:** None.
- **Test:** `TestATriedRequestWaitsInTheBookAsAnyOtherDoes`.
