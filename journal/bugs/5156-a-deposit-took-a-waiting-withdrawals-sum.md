# 5156. A deposit took the sum that its payer's withdrawal was waiting for

- **State:** fixed
- **Found by:** an independent check of the fixes of bugs 5160 and 5161
- **How it showed:** On a chain with its own ether, an address with 5 ether of payouts withdrew 4, which waited at the cap, and then deposited 4. Both commands exited with 0, and 3 ether were held for good.
- **Cause:** The record checked a deposit against the address's whole sum.
- **Fix:** It checks it against what the address can still withdraw, and so refuses before any payment.
- **Cost:** None.
- **Test:** `TestADepositLeavesAWaitingWithdrawalItsPartOfTheSum` fails without the fix. The check's script holds with it.
