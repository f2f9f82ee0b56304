# 1590. Sixteen accounts could keep everybody's partial payouts out

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** They kept 256 payouts pending for free, and only whole balances could then join.
- **Cause:** Each free place went to whoever asked first.
- **Fix:** From release 5 on, the longer an account has waited since its last payout, the longer a queue it may join. One
  place for each account was rejected, since a few thousand accounts could then fill the queue for good. Half of it is still
  kept for whole balances.
- **Cost:** Under such a flood a payout can wait behind 2,048 others, which is 32 blocks.
- **Test:** `TestOthersCannotKeepAPartialPayoutOutOfTheQueue` failed before the fix.
