# 1794. The SDK signed a payment with a memo and no recipient

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 5 ether ended in a contract without code.
- **Cause:** The fix of 1700 took any data for code.
- **Fix:** A call with a value needs `to`.
- **Cost:** A contract that is created with a value must be signed by the caller, and sent with `promise`.
- **Test:** `sdk/test/outcomes.test.ts`
