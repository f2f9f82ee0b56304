# 4002. An override lets a stolen key that has lapsed take all collateral

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A key was retired as stolen, and lapsed. After an override, a receipt of that key with a skipped number took 1,100,000
  ether.
- **Cause:** A skip opened its numbers for 7 days to any key that was registered for an old deadline, with any penalty.
- **Fix:** From release 7 on, a skip revives no key that had lapsed. A key that lapses later may have signed honest receipts that are lost,
  so those still count, but each for at most `maxPenalty`, and all together for the chains' budgets, which is the most that an honest log
  can have open. Until then a member writes no claim that this rule refuses.
- **Cost:** An honest lost receipt lapses with its key if the operator retires that key and then waits for 900 blocks, or 510 for a stolen
  one, with the override. A thief can use up the budgets, 12,000 ether by default, before an honest holder who waits as long. No rule can
  tell the two apart.
- **Test:** `TestAnOverrideRevivesNoKeyThatHadLapsed` and `TestAKeyThatLapsesAfterAnOverrideGetsNoMoreThanTheChainsBudgets`.
