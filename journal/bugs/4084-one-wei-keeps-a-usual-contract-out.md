# 4084. A joined chain lacks a usual contract for good if somebody has sent 1 wei to its address

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It had no Multicall3.
- **Cause:** Any account at that address was left as it was.
- **Fix:** Only one with code or a nonce is. Any other gets the code, and keeps its ether.
- **Cost:** None.
- **Test:** `TestAStrangersWeiStopsNoImportAndRemovesNoContract`.
