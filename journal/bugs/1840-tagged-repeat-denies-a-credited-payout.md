# 1840. In a successor, the repeat of a credited payout was told that it was not made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The repeat with the printed nonce and tag got `nonce_too_low`, and a new payout then succeeded.
- **Cause:** The successor rebuilt the payout from its chain's header, which has no tag. The fix of 1791 took that for another
  call's payout.
- **Fix:** Such a payout matches any tag.
- **Cost:** Of two callers with equal payouts whose block was lost, both repeats succeed. Nothing says whose it was.
- **Test:** `TestASuccessorKnowsTheTaggedRepeatOfAPayoutThatOnlyItsChainHad`
