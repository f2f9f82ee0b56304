# 2260. The SDK rejects valid receipts if a program defines `BigInt.prototype.toJSON`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `send` made the payment, and ended in `outcome_unknown`.
- **Cause:** A replacer of `JSON.stringify` gets a value after its `toJSON`.
- **Fix:** The replacer reads the value from its holder.
- **Test:** "a program may define toJSON for BigInt" in the SDK.
