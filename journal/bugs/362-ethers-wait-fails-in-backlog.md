# 362. In a backlog, ethers' `wait()` says "not admitted" of a payment that is promised

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With no fault, a payment was promised five blocks ahead. After 8 s, `wait()` threw `unavailable`,
  and the payment landed 2 s later.
- **Cause:** A wallet's promise may be for any of the next eight blocks, but `eth_getTransactionByHash` waited only for
  four slots.
- **Fix:** That of bug 353: the gateway repeats the look-up for up to four minutes.
- **Cost:** See bug 330.
- **Test:** `TestALookUpOutlastsABacklog`, which fails without the fix. The tester's script now passes.
