# 5159. A transfer of a whole balance cannot be renewed

- **State:** open
- **Kind:** missed answer
- **Known issue:** If a transaction spends the whole balance, and its fee cap is its price, `replace` without calls gets `insufficient_funds`. Nothing is lost; send a little less.
- **Found by:** an independent check of the fix of bug 5183
- **Cause:** Both clients outbid the original by a wei for each gas, even in their last attempt.
- **Fix:** None was tried. A last attempt at the original's price needs another way to differ from it, since the clients put their tag in the fees.
- **Test:** `TestATransferOfAWholeBalanceIsRenewedAtItsOwnPrice` is expected to fail.
