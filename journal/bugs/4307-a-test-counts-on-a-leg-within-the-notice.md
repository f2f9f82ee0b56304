# 4307. The test of a rollup's life counts on a leg landing within a change's notice

- **State:** fixed
- **Found by:** that test, once, while the host withheld over 45% of the cores' time. It then passed.
- **How it showed:** The shop had earned 150,215 gwei more than its 3 wei. That is half of the fee of the test's large leg.
- **Cause:** The test makes the shop the fee recipient, sends that leg, and expects no fee. That holds only if the leg lands within
  the 3 s before the change shows.
- **Fix:** The test expects, to the wei, half of the fee of each leg whose block names the shop.
- **Test:** `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused`. With a pause of 5 s before the leg, the old one fails, and the new one passes.
