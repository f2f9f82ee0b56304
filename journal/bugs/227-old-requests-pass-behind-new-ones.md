# 227. After a pause, a gateway executes old requests that queue behind new ones

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With other wallets using the gateway as it woke, 60 to 1,673 of 15,000 transfers were promised
  after their clients had left and been refused elsewhere.
- **Cause:** The fix of bug 198 dates requests back by connection, so old and new ones alternate in the recovery queue.
  The queue looked for overdue requests only at its front.
- **Fix:** Each request's age is checked as it leaves the queue. The Forwarder still expires requests from the front, so
  one that was dated back by less than 2 s can outlast its time limits by that much. That is a case of bug 6.
- **Cost:** none
- **Test:** `TestAnOldRequestIsOverdueBehindANewOne`, which fails without the fix. The tester's script now passes.
