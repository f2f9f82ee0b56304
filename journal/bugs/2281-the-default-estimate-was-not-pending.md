# 2281. An estimate without a block ignored its sender's promised call

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With viem, `approve(7)` after `approve(0)` in one slot was estimated at 27,027 gas in place of 44,161,
  and ran out of gas.
- **Cause:** Only a trial that named `pending` waited for the sender's own call, so that a wallet could send several calls
  in a slot.
- **Fix:** The default is `pending` in every respect. Neither form waits if the recipient is a wallet, where no code runs.
- **Cost:** A wallet that estimates each call to a contract sends one in a slot, until chains execute legs as they arrive.
- **Test:** `TestEVMChains` and `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`. An estimate now runs on
  [the state after the promised legs](../evm-engine.md), which has replaced that fix and its tests.
