# 2000. A successor counted a lost withdrawal twice, and refused every request

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Requests got `collateral_exhausted` until the window for old receipts ended.
- **Cause:** The fix of 1555 took the operator's advance from the escrow, and left the withdrawal announced.
- **Fix:** What is prepaid for the operator cancels as much of its withdrawals, inherited or repeated.
- **Cost:** None.
- **Test:** `TestALostWithdrawalLeavesTheEscrowOnce` failed before the fix.
