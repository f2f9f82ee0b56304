# 3300. A chain without ether leaves before it has credited its payouts

- **State:** fixed
- **Found by:** history 322 of the random recoveries, of which CI plays the first 200. Nobody had played more since the cap on withdrawals redrew them.
- **How it showed:** A closing chain went back to a block at which it had no ether, and had 15 final payouts to credit again. It left in the successor's
  first block, and those payouts went back to their payers. The sum was right, but their recipients lost them.
- **Cause:** A closed chain with no supply counted as emptied at once.
- **Fix:** From release 7 on, it does so only if no payout is pending. Otherwise it leaves as any chain with ether does.
- **Cost:** none
- **Test:** `TestAnEmptyChainCreditsItsPayoutsBeforeItLeaves`
