# 1884. One payment in a lost block voided all of a beneficiary's undone receipts

- **State:** fixed
- **Found by:** checking the proof of bug 1503
- **How it showed:** Lost blocks had paid one of four promises, and a successor refused all four claims.
- **Cause:** Each claim alone was compared with the lost award.
- **Fix:** The first claims are presumed to be the paid ones, until their penalties reach the award. They are refused, and
  the rest are paid. So nobody gets more in all than it is owed.
- **Cost:** The checkpoint and the inheritance list those claims.
- **Test:** `TestAPaymentInALostBlockVoidsOnlyAsManyClaimsAsItExplains` failed before the fix.
