# 5161. `collateral deposit` exited with 0 although the record had cut the deposit down

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 5000](5000-own-ether-withdraws-others-payouts.md)
- **How it showed:** A payer that could redeem 5 ether made two deposits of 4, the second before the first was final. Both exited with 0. It paid 8, and the bond gained 5.
- **Cause:** The record checks an announcement against final blocks only, and cuts the amount when the transfer lands. The command never looked at what had landed.
- **Fix:** On a chain with its own ether, the command announces a deposit only once the payer's earlier nonces are final, so the record refuses it before any payment.
  If a deposit is cut down all the same, as after a refund to its payer, the command says by how much and exits with 3.
- **Cost:** That wait, and a field `amount` in each deposit of `keelhaul_getTransit`.
- **Test:** `TestADepositThatTheRecordHasCutDownIsNoSuccess`, and `TestAWithdrawalThatIsNotFinalCountsAgainstTheNextWithdrawalOrDeposit` on real processes.
