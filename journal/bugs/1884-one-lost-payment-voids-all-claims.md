# 1884. One payment in a lost block voided all of a beneficiary's undone receipts

- **State:** fixed
- **Found by:** checking the proof of bug 1503
- **How it showed:** Lost blocks had paid one of four promises, and a successor refused all four claims.
- **Cause:** Each claim alone was compared with the lost award.
- **Fix:** The lost award counts towards the sum of the claims, and the rest is paid. See also bug 2006.
- **Cost:** The checkpoint and the inheritance list those claims.
- **Test:** `TestAPaymentInALostBlockVoidsOnlyAsManyClaimsAsItExplains` failed before the fix.
