# 158. With `salt: null` or `maxBlocksAhead: 3n`, the TypeScript SDK pays, and then throws a TypeError

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The payee got the ether, and `send` failed without a reason or a receipt.
- **Cause:** The options were sent unchecked, and first used when the receipt was checked.
- **Fix:** `send` and `promise` read the options as a gateway will, before they send. What cannot be sent is
  `malformed`.
- **Cost:** none
- **Test:** "options of the wrong type get a receipt, or are refused before the payment" in the SDK, which fails without
  the fix. The tester's script now passes.
