# 1772. `collateral deposit --nonce` took another payer's deposit for its own

- **State:** fixed
- **Found by:** a review
- **How it showed:** Only by reading.
- **Cause:** A repeat compared the amount and the purpose, and ignored `--key` and `--from`.
- **Fix:** It compares those with the announced transfer.
- **Test:** `TestADepositOfAnotherPayerIsNoRepeat`
