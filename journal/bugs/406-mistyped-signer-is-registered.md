# 406. `collateral add-signer` registers a mistyped address, or the zero address

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** An address with a wrong EIP-55 checksum became a signer, and the command succeeded. So did the zero
  address.
- **Cause:** The fix of bug 369 checked only the recipient of `send`.
- **Fix:** `add-signer` and `retire-signer` check the checksum in the same way. `add-signer` refuses the zero address,
  which can still be retired. No other command takes an address.
- **Cost:** none
- **Test:** `TestArgumentsThatWouldMakeACommandDoSomethingElseAreRefused`, which fails without the fix.
