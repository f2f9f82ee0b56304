# 5182. A renewal cannot buy the penalty that it names, after an original of over 1,000 gwei

- **State:** fixed
- **Found by:** an independent check of the fix of bug 5062, which had caused it
- **How it showed:** A transfer with a penalty of 0.3 ether was refused. Its renewal with a penalty of 0.6 ended in `penalty_too_low`.
- **Cause:** The renewal set its `maxGasPrice` to a wei over the old price, to lift the default limit. A named penalty has no limit, so that lowered it.
- **Fix:** In both clients, a renewal that names a penalty gets no such limit.
- **Cost:** None.
- **Test:** `TestARenewalBuysTheHigherPenaltyThatItNames`, and its like in `sdk/test/renewal-fees.test.ts`. Both fail without the fix.
