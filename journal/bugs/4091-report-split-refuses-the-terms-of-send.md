# 4091. `report-split` refuses the terms that `send` prints for it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `send --max-blocks-ahead 2 --out-txs` printed that flag among the bundle's terms, and `report-split` refused
  it.
- **Cause:** It took the flag for a relative term, although the printed blocks spell it out.
- **Fix:** It ignores the flag if each chain has a last block.
- **Cost:** None.
- **Test:** `TestReportSplitTakesTheTermsThatSendPrints`.
