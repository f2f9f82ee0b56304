# 2124. A wallet that pads its gas got one promise in each slot

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On an EVM chain, ten payments with spare gas or a memo took 17 s, where release 4 took 0.9 s.
- **Cause:** The fix of bug 1367 took every leg with over 21,000 gas for a call that may create the next estimate's
  recipient.
- **Fix:** A leg counts as a call only if its recipient has code, or an earlier call may create that. And a recipient
  with a nonce cannot be created, so an estimate for it waits only if it fails.
- **Cost:** An estimate reads the code of up to 64 recipients of open legs. Beyond those it waits as before. A payment
  to an address without a nonce still waits for its sender's calls of contracts, and with data for anyone's.
- **Test:** `TestEVMChains` and `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`. An estimate now runs on
  [the state after the promised legs](../evm-engine.md), which has replaced that fix and its tests.
- **Checked again:** A first version let a call at `pending` skip a payment to a contract that a stranger had just
  created, and made memos to wallets wait after any call. `TestATransferWithSpareGasIsNoCall` has both cases. A payment
  without data to a contract that a stranger's factory is just creating still counts as no call.
