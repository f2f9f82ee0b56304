# 5062. The renewal of a missed leg silently loses its cover

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4786, which had caused it
- **How it showed:** A bundle with a `penalty` of 0.6 ether missed one leg. Its renewal got 0.0000253 ether of cover.
- **Cause:** A renewal keeps its cover by outbidding its original. It did not do so above the default limit of 1,000 gwei, and paid the suggested price.
- **Fix:** In both clients, a renewal without a `maxGasPrice` outbids such an original too. That limit guards against a gateway's prices, and this one
  is the user's own. A price of over twice what buys the largest penalty with a transfer is taken for a mistake, and not paid again.
  A cancellation, and a replacement with its own calls, keep the default limit, since they need no cover.
- **Cost:** Such a renewal pays its original's fee.
- **Test:** `TestARenewalKeepsAPriceAboveTheDefaultLimitIfThatBuysCover`, and its like in `sdk/test/unknown.test.ts`. Both fail without the fix.
