# 1529. A genesis with an escrow of 1,000 wei, or a `largePenalty` above `maxPenalty`, was accepted

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Such a network started without a word.
- **Cause:** Nothing compared those amounts.
- **Fix:** A new genesis is refused if its escrow backs no transfer, except on a test network, where deposits cost nothing.
  It is also refused if `largePenalty` has been raised above `maxPenalty`. That only the operator can bring an added chain
  its first ether is a missing feature, and is not changed.
- **Test:** `TestAbsurdCollateralIsAMistakeOnlyInANewGenesis`
