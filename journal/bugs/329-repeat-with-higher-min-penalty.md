# 329. A repeat with a higher `minPenalty` gets an error that explains nothing

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test. Both clients ended in `outcome_unknown`, because "its penalty is X wei, of X that are
  due".
- **Cause:** `minPenalty` is no part of the request ID, so the repeat gets the earlier promise, as G6 says. The clients
  rejected that receipt with the words for a penalty that breaks the formula.
- **Fix:** The error says that the request is promised, with a penalty below `minPenalty`, and that asking without
  `minPenalty` gives the receipt. Its reason stays `outcome_unknown`. Success would let a bridge advance more than the
  penalty covers, and a refusal would invite a second payment. Bug 349 changed this.
- **Cost:** none
- **Test:** `TestARepeatWithAHigherMinPenaltyIsToldOfItsPromise` and its counterpart in the SDK, which fail without the
  fix.
