# 1502. `remove-chain` ended a chain's contracts with no stop, and its copies were erased

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Only lost ether stopped the command. It was also reported as 1560.
- **Cause:** It did not look for contracts, and the fix of 822 erased the copies.
- **Fix:** It stops if a transaction has tried to create a contract, or no node is up to tell, until `--abandon-contracts`.
  Members keep the blocks. Users' own exits and a period of notice are features, and are not built.
- **Cost:** The operator deletes a removed chain's copies by hand.
- **Test:** `TestBurnedBaseFeesDoNotStopARemovalButContractsDo`, `TestAPublicNetworkNeitherMakesNorLosesEther`
