# 3123. A brought account with code and a known key stops its chain

- **State:** fixed
- **Found by:** its author by reading, and an independent check on real processes
- **How it showed:** The account was paid 1 ether, and its transfer got a promise. The engine then refused the block with `sender not an eoa`.
- **Cause:** The book did not know which accounts have code, since no key can sign for one that the EVM has created.
- **Fix:** The table of accounts marks each account that brings code. The book refuses its legs as `unsupported`, and the chain would void them.
  The import, which already refused delegations, also refuses a nonce that could run out, storage that a transaction could delete, code at
  address 0, and more code than a copy of the state holds. [The journal](../evm-moving.md) has the options.
- **Test:** `TestAChainJoinsAndLeavesWithItsState`, `TestAnAccountThatBroughtCodeGetsNoPromise`, `TestAChainVoidsALegFromAnAccountThatBroughtCode`,
  `TestAStateThatNoChainCanHaveIsRefused`
