# 4784. A withdrawal's repeat stays unknown once its chain is pruned or removed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A new process repeated a withdrawal that was made, with its nonce and tag, and got `outcome_unknown` for good.
- **Cause:** The tag is in the transaction's fees, and the record keeps only its hash.
- **Fix:** An unknown outcome gives the hash too, and a repeat takes it, in both clients and as `--tx-hash`. The record alone then tells.
- **Not changed:** Another hash in the record still leaves the outcome unknown, since a repeat in another process may have signed that one.
- **Cost:** One option.
- **Test:** `TestAWithdrawalsHashTellsThatItWasMadeOnceItsChainIsPruned`, and one in `sdk/test/viem-route.test.ts`.
