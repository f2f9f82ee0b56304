# 5220. A test depended on when settlement ends its blocks

- **State:** fixed
- **Found by:** `make test` on a clean clone of 8d3b8cfe
- **How it showed:** `TestOnlyASenderThatAContractHasPaidWaitsForFinality` tried 45 blocks, and each was final by the time of the refusal.
- **Cause:** The test was wrong. The refusal comes 55 to 140 ms after the seal. A slot was exactly two settlement blocks, so a settlement block that ended that soon after one seal did so after
  each, and another try did not help. In repeats, the refusal took as long in the runs that passed at once as in those that needed many tries.
- **Fix:** The test's slots are 300 ms longer, so each try has another phase. It asserts the same: a refusal that waits for finality still fails every try.
- **Cost:** None.
- **Test:** That test.
