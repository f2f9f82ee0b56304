# 1823. In a successor, a deposit that was never made was reported as made

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `collateral deposit --nonce 0` with another payer and chain said that the deposit had been kept, and
  paid nothing.
- **Cause:** The search among the kept deposits ignored `--key` and `--from`.
- **Fix:** It compares both, with the code that checks any other repeat.
- **Cost:** None.
- **Test:** `TestAKeptDepositConfirmsNoneOfAnotherPayer`
