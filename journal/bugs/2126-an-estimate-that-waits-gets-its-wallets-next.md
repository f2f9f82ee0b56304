# 2126. An estimate that waits gets its wallet's next transaction refused

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On an EVM chain with slots of 4 s or more, a wallet called a contract, and then sent a payment to a
  new address together with another call. That call got `nonce_too_high`. Release 4 took it.
- **Cause:** The payment's estimate waits for the first call's block, which may create the recipient. The book waits
  only 3 s for its nonce.
- **Fix:** The engine executes each leg as it arrives, so an estimate [waits for no block](../evm-engine.md). Before that, the
  gateway [forwarded the send again](../second-forward.patch) once the estimate went on. That was undone: with
  slots of 8 s, a send was then admitted after its wallet had timed out. An estimate still waits if its transaction needs ether
  that a promised contract pays, since the book would refuse the send until then.
- **Test:** `TestAnEstimateWaitsOnlyForEtherThatTheBookLacks`, and `TestEVMChains`, where two wallets estimate and send dependent calls.
