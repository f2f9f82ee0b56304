# 415. `eth_createAccessList` refuses a boolean third parameter

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** A call whose third parameter was `true` or `false` got `malformed`. Some Ethereum nodes take such a
  flag, which asks them to optimize the list.
- **Cause:** The third parameter was read only as a state override.
- **Fix:** A boolean is accepted too, and ignored.
- **Cost:** none
- **Test:** `TestAnAccessListTakesTheFlagToOptimize`, which fails without the fix.
