# 4264. A surety that a former operator pays goes to the present one

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A key paid a surety after it had been replaced as the operator. At the chain's removal, the present operator got it.
- **Cause:** The fix of bug 4376 asked whether the payer ever was the operator.
- **Fix:** It asks whether the payer was the operator at the surety's last deposit.
- **Cost:** None.
- **Test:** `TestASuretyThatAFormerOperatorPaysStaysItsOwn`.
