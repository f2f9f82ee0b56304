# 106. `status` reports health while every request is refused for lack of collateral

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a withdrawal of the whole escrow, 226 of 226 requests got `collateral_exhausted`, every chain
  was `accepting`, and `status` exited 0. A slashed bond was not reported either.
- **Cause:** `Book.Slot` ignored the collateral when it set `Accepting`, and ignored the limit on one beneficiary in
  `MaxPenalty`.
- **Fix:** A chain is `exhausted`, and not accepting, while a plain transfer's penalty cannot be backed. `status`
  reports that, and a bond below the genesis's.
- **Cost:** none
- **Test:** `TestAChainWithoutCollateralIsNotAccepting`, which fails without the fix, `TestProblems` and
  `TestANetworkThatWaitsForItsOperatorResumes`. The tester's script now passes.
