# 4089. A pruned block of an EVM chain does not get the code 4444

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It got the code -32001.
- **Cause:** The methods of an EVM chain left out `withPrunedCode`.
- **Fix:** They have it.
- **Cost:** None.
- **Test:** `TestAReadOfWhatTheEngineHasPrunedIsRefused`.
