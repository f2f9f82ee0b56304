# 4787. No client can withdraw at over 100 gwei

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4776, which had caused it
- **How it showed:** On a chain with a base fee of 150 gwei, `keelhaul withdraw` ended in `fee_too_low` for good.
- **Cause:** The default limit had fallen to 100 gwei for a while, and a withdrawal could name no other.
- **Fix:** It takes `maxGasPrice` in both clients, and `--max-gas-price`.
- **Cost:** One option.
- **Test:** `TestAWithdrawalPaysWhatIsDemandedUpToItsMaxGasPrice`, and one in `sdk/test/unknown.test.ts`.
