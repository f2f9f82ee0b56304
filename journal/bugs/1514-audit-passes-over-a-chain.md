# 1514. The audit passed over a chain that did not add up its accounts

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** Any error of `keelhaul_getSupply` left that chain's ether unchecked, and the audit was clean.
  Earlier, the audit had also called a rotated key's receipts invalid.
- **Cause:** The error stood for "has an EVM, or is down".
- **Fix:** The genesis says which chain has an EVM, and the polls say which node is down. Any other node is asked again,
  and missing sums are a violation. The bench already asks the gateways for added keys.
- **Test:** `TestOnlyAChainThatIsDownMayFailToAddUpItsAccounts`, `TestPlantedViolationsAreCaught`
