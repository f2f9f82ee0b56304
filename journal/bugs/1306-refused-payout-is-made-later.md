# 1306. A payout that the client reported as refused was made afterwards

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** One gateway held the call for 7 s, and the next refused the retry. The user paid anew, and both were
  made.
- **Cause:** Only requests for promises had the flag `mayRunLate`. And both clients took `unsupported` and `unknown_chain`
  for final, although a deposit may yet be announced, and a chain added.
- **Fix:** The flag is gone: [the rule](../refusals-for-good.md) holds for every write. A client remembers a payout's
  unknown outcome. The SDK also has `mayBePromised`, as Go has.
- **Cost:** After a silent node, a true `insufficient_funds` takes 10 s and reads `outcome_unknown`. `payout --nonce` exits
  with 3 for it even in a first run, which it cannot tell from a repeat.
- **Test:** `TestAfterSilenceOnlyARefusalForGoodEndsAWrite`, `TestAPayoutStaysUnknownWhileACopyCanBeMade`,
  `TestADepositOrANewChainMayStillBeAdmitted`, `sdk/test/outcomes.test.ts`
