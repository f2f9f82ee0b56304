# 492. A bundle for another chain overtakes its sender's earlier transaction

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 480
- **How it showed:** A batch at Ferrow had a refused nonce 0, a valid nonce 0, and a Quay bundle of that sender. The
  bundle got the lower sequence number, in 20 of 20 batches.
- **Cause:** Since the fix of bug 480, a bundle without a leg on the endpoint's chain waited for nothing.
- **Fix:** The fix of bug 466 is undone.
- **Cost:** Bug 466 was open again, until that change.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestABundleStaysBehindATransactionThatWaitsForACredit`. G12 now orders a sender's requests only on each chain.
