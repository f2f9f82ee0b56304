# 4818. A client can make the book sum all open promises every few seconds

- **State:** fixed
- **Found by:** an independent review, of two scans that [were never timed](../leaders-cost.md)
- **How it showed:** At 40,000 requests a second, with 170,000 open promises, the sums by beneficiary took 22 to 27 ms of the book's processor time. They were made whenever all open penalties
  passed the limit for one beneficiary, and dropped at half of that, so one large penalty in each slot or two would do.
- **Cause:** The table was dropped by the amount alone.
- **Fix:** It is kept for ten minutes after its last need. No decision depends on that.
- **Cost:** The book keeps the table up to date for that long. Its first filling still takes 25 ms.
- **Test:** `TestNoClientMakesTheBookSumAllPromisesAgainAndAgain`
- **The other scan,** of a block's legs by recipient, took at most 2.7 ms for 47,000 legs, once in a block. It stays.
