# 243. An offline check calls a retired key's genuine receipt forged, if the network names no settlement block

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test, with a network that was saved while `settlement` was null, the error said that the
  receipt's block seals after its deadline.
- **Cause:** Without a settlement block, the height is estimated from the genesis. That is too high by the time that
  settlement has lost in outages.
- **Fix:** Such a network cannot tell that receipt from a forged one, so the check still does not accept it. But in both
  clients the error now says that it cannot be checked, and to fetch the network again. `Client.Verify` already answered
  `unavailable`.
- **Cost:** none
- **Test:** `TestARetiredKeysReceiptIsNotCalledForgedWithoutASettlementBlock`, which fails without the fix.
