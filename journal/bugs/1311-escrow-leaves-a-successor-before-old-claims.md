# 1311. The escrow could leave a successor before old receipts were claimed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The operator had it all after a look-back, and claims that were in time got `paid: 0`.
- **Cause:** Only inherited withdrawals waited for `claimsUntil`.
- **Fix:** From release 5 on, every withdrawal does.
- **Cost:** No withdrawal for 7 days, as the manual always said.
- **Test:** `TestAWithdrawalInASuccessorWaitsForTheOldClaims`
