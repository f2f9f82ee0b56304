# 2363. The access list of a failing call was `too_large`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A creation with an invalid opcode was said to ask for 50 million gas.
- **Cause:** geth reports the failure inside its result, and the gas that the failure used was checked as a limit.
- **Fix:** Such a result is passed on as it is.
- **Test:** `TestAnAccessListTellsHowItsCallFails`.
