# 383. `cast send` says "not admitted" of a payment that is made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The chain or settlement restarted while `cast send` waited for its block. It failed with "this
  attempt was not admitted; try again shortly", and the payee had the money.
- **Cause:** cast reports the error of a poll as that of the send, and every `unavailable` carried that advice, also
  from a read.
- **Fix:** cast's polls wait through the outage, like those of ethers (bug 330). And the advice of `unavailable`, at
  every node, now speaks only of the call itself, and says that an earlier transaction may still land.
- **Cost:** The message has changed. Its code and reason have not.
- **Test:** `TestAFailedReadDoesNotAdviseANewPayment`, which fails without the fix. The tester's script now passes.
