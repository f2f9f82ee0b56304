# 241. Ethereum's methods for uncles are missing

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** `eth_getUncleCountByBlockNumber` did not exist.
- **Cause:** It and its three relatives were not implemented.
- **Fix:** The counts are 0, and every uncle is null.
- **Cost:** none
- **Test:** `TestABlockHasNoUncles`, which fails without the fix.
