# 377. `eth_call` ignores its gas limit, and viem's `stateOverride` and `getRawTransaction` fail

- **State:** fixed
- **Found by:** an independent tester, as leads
- **How it showed:** A call with 20,000 gas succeeded, where the transaction would be refused. A call or an estimate
  with a state override got `malformed`, and `eth_getRawTransactionByHash` did not exist.
- **Cause:** A trial read neither the field `gas` nor a third parameter, and the method was missing.
- **Fix:** A trial fails with `gas_too_low` as in go-ethereum, and a call needs the funds for its whole limit. An
  override replaces the sender's balance, and gets `unsupported` if it gives the recipient code.
  `eth_getRawTransactionByHash` waits as `eth_getTransactionByHash` does.
- **Cost:** none
- **Test:** `TestATrialKeepsToItsGasLimit`, `TestATrialTakesAStateOverride` and
  `TestATransactionCanBeReadAsItWasSigned`, which fail without the fix.
