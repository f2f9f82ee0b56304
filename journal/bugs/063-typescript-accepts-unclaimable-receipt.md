# 63. The TypeScript SDK accepts a forged receipt that can never be claimed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A proof hash that began with `0X` was accepted. Settlement refused the receipt in every spelling.
- **Cause:** The SDK checked few fields, and loosely, and viem hashes a string that is not hex as text.
- **Fix:** `parseReceipt` reads every field exactly as settlement does, and `verifyReceipt` checks a receipt in the form
  in which it would be claimed.
- **Cost:** none
- **Test:** "a proof hash that settlement cannot read is rejected" in the SDK, and `TestUsers/healthy/mutants`, which
  gives the same mutated receipts to settlement's rules, package `promise`, the SDK and the Solidity library. Both fail
  without the fix. The tester's script no longer fits: since the fix of bug 80 the SDK gets the true receipt from
  another gateway, which the script takes for the forgery. A copy with no other gateway passes. Someone else has yet to
  check that copy.
