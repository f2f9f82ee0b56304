# 408. The largest `claimWindow` lets the operator withdraw while promises can be claimed

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With a `claimWindow` of 2^64-1, meant as "for ever", a withdrawal was due after 89 settlement
  blocks.
- **Cause:** The lookback is the sum of `claimWindow` and twice `graceBlocks` and more, and it wrapped around.
- **Fix:** A genesis is refused unless `claimWindow` is below 2^63 and `graceBlocks` is below 2^40.
- **Cost:** A network with such a genesis cannot be upgraded.
- **Test:** `TestAGenesisThatCouldNotKeepItsPromisesIsRefused`, which fails without the fix.
