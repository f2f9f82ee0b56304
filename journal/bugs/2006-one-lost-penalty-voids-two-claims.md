# 2006. One penalty in a pruned block voided two claims

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A user who claimed the smaller promise first got 0.0042 of 0.00819 ether.
- **Cause:** A claim was refused whole, however little of the lost award was left.
- **Fix:** No such claim is refused. Each gets its verdict, and the lost award counts towards their sum, to the wei.
- **Cost:** None.
- **Test:** `TestAPaymentInALostBlockVoidsOnlyAsManyClaimsAsItExplains` failed before the fix.
