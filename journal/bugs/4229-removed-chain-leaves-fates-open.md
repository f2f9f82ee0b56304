# 4229. After a chain's removal, its landed and its missed transactions "may still land", for ever

- **State:** fixed
- **Found by:** a tester of the clients
- **How it showed:** `cancel` of an honored payment gave the winner `open`, and `getFates` ended in `unknown_chain`. A look-up by
  a bundle's other leg called a missed one `open`.
- **Cause:** The clients and the gateway asked only the chain's node, and took a removed chain for a silent one.
- **Fix:** On a removed chain, the clients take each fate from the record: `landed`, `missed`, or `pruned` if that cannot tell.
  `cancel` cancels a bundle's legs on the other chains.
- **Cost:** The SDK's `Fate` has the further value `missed`.
- **Test:** `TestTheFatesOnARemovedChainComeFromTheRecord`, and `sdk/test/unknown.test.ts`;
  `TestNoLegOnARemovedChainIsLeftOpen` for the gateway, which does the same.
