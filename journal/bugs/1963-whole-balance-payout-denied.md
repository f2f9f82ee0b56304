# 1963. The repeat of a whole balance's payout got `nonce_too_low` although it was made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The balance had changed, so the repeat signed another amount. Either an untagged repeat met the
  first copy as that arrived, or a wait had the hash of the copy that lost.
- **Cause:** Only a tagged repeat read the record again, and a wait compared hashes.
- **Fix:** In both clients, every repeat reads the record again, and a wait takes a payout with its own tag, chain and
  recipient.
- **Cost:** Without a tag, a wait must be given the payout that the repeat has returned.
- **Test:** `TestCopiesOfAWholeBalancesPayoutMayDifferInTheirAmount`, which failed before the fix.
  `sdk/test/outcomes.test.ts` has its counterpart.
