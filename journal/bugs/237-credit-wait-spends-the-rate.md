# 237. The wait for a credit uses up the client's rate

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test, a few transactions without funds made the client's own next call `rate_limited`.
- **Cause:** The fix of bug 202 charged the gateway's own further requests to all of the client's allowance.
- **Fix:** They may use only the first half of it, as the checks of a gap in the nonces do.
- **Cost:** A client that has used half of its burst does not wait for a credit.
- **Test:** The gateway's code has given way to [waiting in the book](../waiting-in-the-book.md), and its test to
  `TestThePendingBalanceIsWhatARequestMaySpend`.
