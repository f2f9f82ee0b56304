# 4786. `replace` of a missed leg pays 790 times its call's `maxGasPrice`

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4775, which had caused it
- **How it showed:** A bundle with a limit of 5 gwei, a `penalty` of 1 ether and a low `minPenalty` missed one leg. Its renewal paid 3,952 gwei.
  The missed leg of a bundle whose tips had bought its `minPenalty` got `penalty_too_low`.
- **Cause:** The renewal inherited the whole bundle's penalty, which raises prices without bound, but not the calls' limits.
- **Fix:** The rest of a bundle inherits only the beneficiary. It outbids its original, so its fees buy its share of the cover. A whole bundle
  keeps its penalty, and each leg then pays at most a wei more than its original, unless the caller gives a limit. The SDK's `replace` takes one.
- **Cost:** If prices have risen, such a bundle's renewal is `underpriced` until it gets a `maxGasPrice`.
- **Test:** `TestARenewalPaysNoMoreThanItsOriginalForARememberedPenalty`, `TestARenewalOfOneMissedLegKeepsItsBeneficiaryAndDemandsNoPenalty`,
  and two in `sdk/test/unknown.test.ts`.
