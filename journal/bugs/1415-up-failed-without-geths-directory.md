# 1415. `keelhaul up` failed once an added EVM chain's geth had lost its directory

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It asked for flags that its user cannot give.
- **Cause:** It knew that the chain has an EVM only by that directory.
- **Fix:** It reads `chains.json`, as `pack` does.
- **Test:** `TestAnAddedEVMChainGetsItsGethWithoutADirectory`
