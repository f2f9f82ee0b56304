# 1367. A call after its contract's promised creation was estimated as a transfer

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With that gas it landed, ran out, and used its nonce.
- **Cause:** On an EVM chain, `pending` was `latest`.
- **Fix:** A trial at `pending` has the pending balance, and waits for the promised calls' block if it fails, if its
  recipient may be about to get code, or if it names `pending` and follows a call of its own sender. Running the promised
  legs for it would have revealed them.
- **Cost:** Such a trial takes up to a slot. An estimate that names no block, and succeeds at a contract, ignores earlier
  promised calls, as geth's does.
- **Test:** `TestEVMChains` and `TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs`. An estimate now runs on
  [the state after the promised legs](../evm-engine.md), which has replaced that fix and its tests.
