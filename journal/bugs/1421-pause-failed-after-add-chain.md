# 1421. `admin pause` failed once more chains were paused than the genesis had

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The seventh pause was never confirmed, and an override reopened that chain.
- **Cause:** Settlement bounded the list of paused chains by the founding list.
- **Fix:** It uses the present list.
- **Test:** `TestChainsThatWereAddedCanBePausedToo`
