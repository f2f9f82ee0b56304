# 3301. A waiting withdrawal hides an undone refund

- **State:** fixed
- **Found by:** history 433 of the random recoveries
- **How it showed:** A contract's stray payment to the vault was final and refunded. The surviving disk had another block in its place, with a larger
  withdrawal. The successor counted too little supply on that chain, so its last users to withdraw would have paid for the refund, and not the operator.
- **Cause:** The recovery compared the deposits with all that the vault held, also for waiting withdrawals.
- **Fix:** It leaves those out. After that, 8,000 histories with 24,000 recoveries passed.
- **Cost:** none
- **Test:** `TestAWaitingWithdrawalDoesNotPayForAnUndoneRefund`
