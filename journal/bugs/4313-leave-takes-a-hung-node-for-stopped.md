# 4313. `leave` takes a standby that does not answer for one that has stopped

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The standby woke, and made a payment final that the new chain lacked.
- **Cause:** A timeout counted as proof.
- **Fix:** Only a refused connection does.
- **Cost:** If a node's host is gone, `leave` needs `--lose-chain-blocks`. It still ends with the final block if settlement names one.
- **Test:** `TestNoChainLeavesWhileANodeHangs`.
