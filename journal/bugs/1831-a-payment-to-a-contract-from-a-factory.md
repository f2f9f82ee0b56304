# 1831. A payment to a contract from a factory was estimated as a transfer

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It followed the promised call of the factory, got 21,000 gas, and ran out.
- **Cause:** The fix of 1367 waited for a payment without data only after a plain creation.
- **Fix:** It also waits for its sender's own promised calls.
- **Cost:** A wallet's payment that follows its own call waits up to a slot for its estimate.
- **Test:** `TestEVMChains` and `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`. An estimate now runs on
  [the state after the promised legs](../evm-engine.md), which has replaced that fix and its tests.
