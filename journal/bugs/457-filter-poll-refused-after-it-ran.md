# 457. A filter's poll is refused as `overloaded` after it has used up its blocks

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test. A client with no memory left for results got `overloaded`, with the advice to try
  again, for an `eth_getFilterChanges` that the chain had run. The next poll would skip those blocks.
- **Cause:** Left over by the fix of bug 424. A node drops a result for which its client has no room, and a gateway
  stops reading such an answer. Both refused the call, which is right only if it can be repeated.
- **Fix:** In both places, `eth_getFilterChanges` and `eth_uninstallFilter` get `outcome_unknown`, at a gateway and at
  a chain.
- **Cost:** none
- **Test:** `TestAnUnrepeatableCallThatHasRunIsNotRefusedForLackOfRoom`. The test of a relayed poll went with the nodes of release 4.
