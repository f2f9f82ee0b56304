# 410. The clients accept a receipt that reorders or splits a bundle's legs on one chain

- **State:** fixed
- **Found by:** an independent tester, by reading the code
- **How it showed:** In a test, both clients accepted a validly signed receipt that put a bundle's second leg on a chain
  before its first, behind a stranger's position, or in another block. A dishonest operator could keep such a promise
  without a penalty. An honest one never signs it.
- **Cause:** The clients compared each leg's chain and hash with the request, and never its place with that of the leg
  before.
- **Fix:** Requests, look-ups, `Check` and `checkReceipt` need a promise's legs on each chain to have consecutive
  positions in one block. `Verify` and `verifyReceipt` only say whether a receipt binds, and such a receipt does.
- **Cost:** none
- **Test:** `TestABundlesLegsOnOneChainMustFollowEachOther`, and "a bundle's legs on one chain must follow each other"
  in the SDK, which fail without the fix.
