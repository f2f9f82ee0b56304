# 4307. The test of a rollup's life counts on a leg landing within a change's notice

- **State:** open
- **Kind:** weak test
- **Known issue:** `TestARollupJoinsChangesAndLeavesAndNoOtherIsRefused` can fail on a starved host, where its shop rightly earns a fee.
- **Found by:** that test, once, while the host withheld over 45% of the cores' time. It then passed.
- **How it showed:** The shop had earned 150,215 gwei more than its 3 wei. That is half of the fee of the test's large leg.
- **Cause:** By reading: the test makes the shop the fee recipient, sends that leg, and expects no fee. That holds only if the leg lands within
  the 3 s before the change shows.
- **Fix:** None yet. The test should add half the fee of each leg whose block names the shop.
- **No test:** The fault is in the test.
