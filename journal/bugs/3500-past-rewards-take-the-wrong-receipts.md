# 3500. After a void position, past rewards are weighed by the wrong receipts

- **State:** fixed
- **Found by:** an independent check of the fix of bug 1513
- **How it showed:** On an EVM chain, `eth_feeHistory` gave 1 gwei as the 30th percentile of a block for which geth gives 2.
- **Cause:** The list of tips left out void positions, and the list of receipts has their fillers.
- **Fix:** Both lists go by position.
- **Test:** `TestAnEVMChainsPastRewardsAreThoseThatGethGives` now has a void position, and fails without the fix.
