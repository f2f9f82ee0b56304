# 4092. The example bridge does not compile with the Solidity that the README names

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** solc 0.8.26 failed on a `require` with a custom error.
- **Cause:** OpenZeppelin's RLP needs that, and no test used the oldest version.
- **Fix:** The README and the pragmas name 0.8.27, and the README names Cancun.
- **Cost:** The tests install a second compiler.
- **Test:** `contracts/test/oldest.test.js`.
