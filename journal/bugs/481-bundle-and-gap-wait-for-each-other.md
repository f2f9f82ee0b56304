# 481. A bundle and the transaction whose gap it fills wait for each other

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 466
- **How it showed:** In a batch of nonce 0, nonce 2 and a bundle with nonce 1, the last two were refused after 3 s.
- **Cause:** The first fix of bug 466 made a bundle wait for every earlier transaction of its senders, also for those
  that need its nonce.
- **Fix:** The fix of bug 466 is undone.
- **Cost:** Bug 466 was open again, until that change.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled`.
