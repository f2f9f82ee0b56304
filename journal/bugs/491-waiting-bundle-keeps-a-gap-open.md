# 491. A waiting bundle keeps back the transaction that fills a gap

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 481
- **How it showed:** In a batch of nonce 0, nonce 2, a bundle with nonce 3, and nonce 1, the valid nonce 2 was refused
  after 3 s.
- **Cause:** The bundle waited for nonce 2, by the fix of bug 466, which waited for nonce 1, which was queued behind the
  bundle.
- **Fix:** The fix of bug 466 is undone.
- **Cost:** Bug 466 was open again, until that change.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled`.
