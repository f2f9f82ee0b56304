# 5160. A second withdrawal passed the clients' check, and its rest was held

- **State:** fixed
- **Found by:** an independent check of the fix of [bug 5000](5000-own-ether-withdraws-others-payouts.md)
- **How it showed:** On a chain with its own ether, an address that could redeem 5 ether ran `keelhaul withdraw 4` twice in a row. 3 ether were held, and no refund could return them.
- **Cause:** Both clients compared the amount with `available`, which counts only the withdrawals and deposits in final blocks.
- **Fix:** Where the record gives `redeemable`, both clients wait until the account's earlier nonces are final, and then read `available` again.
  Awaited deposits are not subtracted: one that has a promise is among those nonces, and one that has none may be dead for good.
- **Cost:** On such a chain, a withdrawal right after another transaction of its account waits until that is final, and gets `unavailable` after a minute.
  It takes two more reads. A plain wallet still has no check.
- **Test:** `TestAWithdrawalOfOwnEtherCountsThoseThatAreNotFinal`, its twin in the SDK, and `TestAWithdrawalThatIsNotFinalCountsAgainstTheNextWithdrawalOrDeposit` on real processes.
