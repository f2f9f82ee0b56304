# 5164. A successor paid for an undone refund with another user's held withdrawal

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Two users had 3 ether held each, and the second was refunded. A successor undid the second's withdrawal. The operator paid nothing, and the first's refund found 0 wei.
- **Cause:** As in [bug 3301](3301-a-withdrawal-hides-an-undone-refund.md), the recovery compared the deposits with ether in the vault that had other owners.
- **Fix:** It also leaves out the surviving held rests, less the refunds to their senders, and at most what was stray. The operator then pays, as documented.
  The stray sum less the undone rests would not do: here that is 0, just as if the first user had been refunded. [Bug 5165](5165-stray-ether-of-a-contract-pays-for-an-undone-refund.md) remains.
- **Cost:** If a held rest was refunded to another address than its sender, and other stray ether is undone, the operator pays too much. That much is then stray, so it can refund it to itself.
- **Test:** `TestAHeldWithdrawalDoesNotPayForAnothersUndoneRefund`
