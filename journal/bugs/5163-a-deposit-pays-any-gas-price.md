# 5163. `collateral deposit` paid any gas price that a gateway suggested

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Through a gateway that suggested 0.01 ether a gas, a deposit of 1 ether paid 212 ether of fees.
- **Cause:** The command prices its transfer itself, and lacked the clients' limit. Nothing else outside the clients reads the suggestion.
- **Fix:** It has the same limit, and `--max-gas-price`. If the stated base fee or minimum is above the limit, it refuses before the announcement.
- **Cost:** A deposit on a chain whose price is above the default limit needs that flag. The Go client exports `Chain.DefaultMaxGasPrice`.
- **Test:** `TestADepositPaysNoMoreThanItsHighestGasPrice`
