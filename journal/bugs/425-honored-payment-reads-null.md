# 425. An honored payment and its block read as null if the chain hears settlement late

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Settlement's answers reached Ferrow 4 s late. After the verdict `honored`, the payment's Ethereum
  receipt and its block were null.
- **Cause:** Left over by the fix of bug 177. A read waited a second for the block to be shown, and then said null. Only
  a transaction whose block had waited for a whole slot got `unavailable`.
- **Fix:** Every read of a block that is sealed and still not shown after the wait gets `unavailable`. A gateway makes a
  wallet's poll wait on.
- **Cost:** A client that polls for a block by its number gets `unavailable` in an outage of settlement, where it got
  null. The demo and the end-to-end tests' `isIncluded` now wait on after either.
- **Test:** `TestNothingInABlockIsDeniedWhileSettlementsAnswerIsLate`, which fails without the fix. The tester's script
  now passes. `TestABlockIsShownOnlyOnceSettlementHasAcceptedThatBlock` demanded null, and now demands the refusal.
