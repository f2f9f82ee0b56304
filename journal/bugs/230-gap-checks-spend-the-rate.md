# 230. A client at 40% of its rate gets `rate_limited` if its transfers arrive out of order

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With each second transfer arriving 500 ms before the first, up to a third of 2,000 calls were
  refused.
- **Cause:** The fix of bug 201 charged the timed checks of a gap to the client, right up to its limit. The gateway's
  own checks so refused the transactions that would have filled the gaps.
- **Fix:** A timed check is skipped once half of the client's burst is spent, so the other half remains for its calls.
  The wait for a credit (bug 202) is still charged in full, because to skip it would refuse the transaction.
- **Cost:** For a client that has spent half of its burst, a gap that another gateway fills is noticed later. While it
  has many transactions held, only half of its burst is left for its own calls.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestAGapHoldsUpNobodyAndKeepsItsNonceOnceItIsFilled`.
