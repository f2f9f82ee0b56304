# 250. The dashboard says "missed" of a transaction that has landed under a new promise

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a lag and a resend, a look-up by the transaction's hash showed the first, broken promise.
- **Cause:** Bug 84 in a third client: the page called `keelhaul_getReceipt` without `"latest"`.
- **Fix:** It passes `"latest"` for a transaction's hash.
- **Cost:** none
- **Test:** The dashboard's test in `e2e/operators` waits for that call. The tester's script now passes.
