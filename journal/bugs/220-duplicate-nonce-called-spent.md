# 220. A bundle that uses one nonce twice is told that the nonce is spent

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The refusal said "that nonce is spent or promised" of a nonce that was free.
- **Cause:** The text of `nonce_too_low` named only two of the three cases that docs/api.md lists.
- **Fix:** It also says that an earlier leg of the request may have the nonce.
- **Cost:** none
- **Test:** `TestARefusalSaysWhatCanBeChanged`, which fails without the fix.
