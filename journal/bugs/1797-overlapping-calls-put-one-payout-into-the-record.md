# 1797. Overlapping calls put one payout into the record ten times

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It was paid once, but the pages of actions listed it for each call.
- **Cause:** The tags of the fix of 1324 made the copies differ, so the open block kept each.
- **Fix:** A block drops a payout that it has under another tag.
- **Cost:** Each action is decoded once more. Copies that straddle the end of a block can still stand in both, as before
  tags.
- **Test:** `TestABlockHoldsAPayoutOnceWhateverItsTags`
