# 202. Refused wallet transactions get past the rate limit several times over

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 4,000 refused calls became up to 24,596 requests at the leader.
- **Cause:** The fix of bug 165 asks again every 250 ms, and only the first request was charged.
- **Fix:** Each further request and its read count against the client's rate. A client that cannot afford them gets the
  refusal.
- **Cost:** A client at its rate limit does not wait for a credit.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestThePendingBalanceIsWhatARequestMaySpend`.
