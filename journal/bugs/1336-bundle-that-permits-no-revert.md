# 1336. `eth_sendBundle` ignored `revertingTxHashes` on an EVM chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A bundle with an empty list landed with a swap that reverted, and its payment was made.
- **Cause:** The field was passed over, which was right while no chain could revert.
- **Fix:** A list that lacks a leg on an EVM chain is `malformed`. A bundle without the field is taken as before.
- **Cost:** Such callers must list those legs, or leave the field out.
- **Test:** `TestABundleThatPermitsNoRevertIsRefusedOnAnEVMChain`
