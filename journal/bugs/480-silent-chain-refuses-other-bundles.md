# 480. A silent chain gets bundles refused that name only other chains

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 466
- **How it showed:** With Ferrow paused, a batch at `/chain/ferrow` resent a transaction, and then had a bundle of its
  sender for Quay and Tallis. The bundle got `unavailable`, against G26, even as a repeat of one that was promised.
- **Cause:** The first fix of bug 466 made a bundle wait for every earlier transaction of its senders, and a resend
  waits 5 s for its chain.
- **Fix:** The fix of bug 466 is undone.
- **Cost:** Bug 466 was open again, until that change.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestABundleStaysBehindATransactionThatWaitsForACredit`.
