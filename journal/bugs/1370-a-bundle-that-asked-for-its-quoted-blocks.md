# 1370. A bundle that asked for its quoted blocks expired

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With one open block too full, the quote named N+1 there and N elsewhere, and the request for those
  got `expired`.
- **Cause:** It waited for N+1 to open, which is when the other chain closes N.
- **Fix:** A leg that does not fit the open block spills into its `min` at once, if the wait would expire the request.
  Without `blocks` it would close that block just the same. Letting every such leg through would have charged the price
  of a spill to requests that can wait for the base fee.
- **Cost:** None. The rule starts at `finish-upgrade`.
- **Test:** `TestABundleGetsItsQuotedBlocksThoughOneLegSpills`
