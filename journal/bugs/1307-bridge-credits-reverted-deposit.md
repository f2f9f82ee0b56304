# 1307. The example bridge credited a deposit that reverted

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A deposit with 21,000 gas to a vault that is a contract ran out of gas. The bridge credited 500 ether,
  and the promise was honored.
- **Cause:** `verifyPayment` dates from before EVM chains, when every included transfer paid.
- **Fix:** The library refuses a recipient with code on its own chain. No contract can see another chain, so there the
  relayer demands a vault that has no code and has sent a transaction. A least gas limit would not do, since data or state
  can make a contract revert too. `lookup` and `send --wait` print a line for a leg that has reverted.
- **Cost:** `verifyPayment` is `view`, and the example takes no contract as its vault. Another relayer must make the same
  check for a foreign EVM chain.
- **Test:** `contracts/test/bridge.test.js`, `TestEVMChains`
