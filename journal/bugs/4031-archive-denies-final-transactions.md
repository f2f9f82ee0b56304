# 4031. An archive whose engine has started from a copy denies final transactions

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A final payment had a null receipt, was called `promise_broken`, and its resend got "nonce too low".
- **Cause:** An archive forgot the hashes of expired blocks if its log had block 1, and relied on the engine's index, which lacked them.
- **Fix:** An archive moves those hashes to its index of pruned blocks, as every node does, and fills that index's gaps. So `keelhaul_getLegBlock`
  finds them too.
- **Cost:** An archive keeps such an index, within `index_mib`.
- **Test:** `TestAnArchiveNodePrunesNothing`.
