# 2403. A plan did not say that a removed chain's receipts would count as broken

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A chain left after the last backup, and its disk was not among the sources. The successor paid 57 honored
  receipts, which that disk would have proven.
- **Cause:** The plan listed lost blocks only for the chains that go on.
- **Fix:** It lists them for every chain.
- **Cost:** None.
- **Test:** `TestAPlanNamesTheLostBlocksOfAChainThatHasLeftSinceTheRecord` failed before the fix.
