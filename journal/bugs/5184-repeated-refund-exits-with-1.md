# 5184. The repeat of `collateral refund` exits with 1 while the members are silent

- **State:** fixed
- **Found by:** an independent check of the fix of bug 5061
- **How it showed:** `collateral refund 5 --nonce N` took effect. Its repeat got no answer from the members, exited with 1, and named no flags.
  A run anew refunded 10 ether in all.
- **Cause:** The check that a refund is its owner's returned its error as if no earlier run could exist. So did `withdraw`, `payout` and
  `collateral deposit` for a key that cannot be parsed.
- **Fix:** With `--nonce`, all of these exit with 3, and name the flags.
- **Cost:** None.
- **Test:** `TestARepeatedRefundThatCannotBeCheckedSaysNothingOfTheEarlierRun` and `TestARepeatWithABadKeySaysNothingOfTheEarlierRun`, which fail
  without the fix.
