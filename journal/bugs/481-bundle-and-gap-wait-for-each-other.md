# 481. A bundle and the transaction whose gap it fills wait for each other

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 466
- **How it showed:** In a batch of nonce 0, nonce 2 and a bundle with nonce 1, the last two were refused after 3 s.
- **Cause:** The first fix of bug 466 made a bundle wait for every earlier transaction of its senders, also for those
  that need its nonce.
- **Fix:** A bundle waits for no transaction whose nonce is above that of its sender's first leg.
- **Cost:** Such a bundle is admitted before that transaction, as in bug 205.
- **Test:** `TestABundleFillsTheGapOfAHeldTransaction`, which fails without the fix. The tester's script now passes.
