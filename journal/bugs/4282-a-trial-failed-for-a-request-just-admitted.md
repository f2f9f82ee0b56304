# 4282. A request with `mustSucceed` got `unavailable` just as its sender's earlier request left its wait

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 15 of 144 such requests were told that the legs could not be tried, for a nonce that was too high. The nonce
  was right.
- **Cause:** The trial ran before the earlier request was admitted, and the book saw it afterwards. Only a trial that has succeeded
  is ever judged outdated.
- **Fix:** If a trial could not be made, and the book has no other objection, the gateway tries once more, on a state with every
  promised leg.
- **Cost:** A chain that takes legs and cannot run trials gets two, so that refusal can take 3 s.
- **Test:** `TestATrialThatCouldNotRunIsRepeatedOnceIfTheBookHasNoOtherObjection`.
