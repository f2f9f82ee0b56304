# 221. `eth_call` and `eth_estimateGas` refuse a transaction whose `data` is null

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `data: null` got `malformed`, although null counts as missing in the other fields.
- **Cause:** `data` and `input` were decoded into a type that takes only strings.
- **Fix:** Null counts as missing in both, in `eth_createAccessList` too.
- **Cost:** none
- **Test:** `TestATrialTakesANullFieldAsMissing`, which fails without the fix.
