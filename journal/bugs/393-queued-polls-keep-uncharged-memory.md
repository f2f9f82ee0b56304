# 393. Queued calls keep ten times the memory that they are charged for

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One address queued polls with 470 one-byte parameters each, and took a gateway to 2 GiB.
- **Cause:** A call was charged only for the text of its parameters, though each takes 32 bytes or more. Since the fix
  of bug 359, a connection can keep 16,000 calls instead of 128.
- **Fix:** Queued and running calls are charged for the memory of each parameter.
- **Cost:** none
- **Test:** `TestQueuedCallsAreChargedForEachParameter`, which fails without the fix. The tester's script now passes.
