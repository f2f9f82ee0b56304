# 1402. Gas that was never used kept out transfers at any fee

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** For 0.8 ether a block, up to 71% of transfers got `chain_lagging`.
- **Cause:** The bound on gas that is not final was a hard stop, with no price before it.
- **Fix:** Transfers can buy a sixteenth beyond the bound, at a price that rises to a total of 21 ether, and the suggested
  price follows that. A reserve below the bound would have refused loads that pass today.
- **Cost:** Up to 1,000 more transfers for geth within the grace period. Calls can still be kept out in this way.
- **Test:** `TestGasThatIsNeverUsedKeepsOutNoTransfer`
