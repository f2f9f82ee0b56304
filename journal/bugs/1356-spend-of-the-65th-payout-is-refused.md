# 1356. A request that spent a pending payout was refused if over 64 waited

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Of 120 users, 56 got `insufficient_funds`, although the next block credited their payouts.
- **Cause:** Settlement told the sequencers of only one block's payouts. The book also weighed payouts and promised credits
  separately.
- **Fix:** It tells them of 1,024, and from release 5 on the book adds both kinds.
- **Cost:** Up to 50 KB more in a settlement status for each chain with such a queue. A payout beyond the first 1,024 is
  still not awaited.
- **Test:** `TestThePayoutsOfSeveralBlocksAreArriving`, `TestARequestWaitsForAPayoutAndACreditThatItNeedsTogether`
