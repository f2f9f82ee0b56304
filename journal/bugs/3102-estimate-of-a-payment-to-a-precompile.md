# 3102. The estimate of a payment to a precompile is too low

- **State:** fixed
- **Found by:** an independent check of results and pruning
- **How it showed:** For a payment without data to `0x…01`, `keelhaul_estimateCalls` gave 21,000, with which it runs out of gas. `eth_estimateGas` gave 24,338. For `0x…09`, which
  fails at any gas, it gave 21,000 too.
- **Cause:** Payments to accounts without code are not tried, and a precompile's account has none.
- **Fix:** A precompile counts as code.
- **Test:** `TestAPaymentToAPrecompileIsNoPlainTransfer`.
