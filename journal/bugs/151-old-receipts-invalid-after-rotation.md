# 151. After a key rotation, `keelhaul verify` calls the old key's receipts invalid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** 390 blocks after the key was retired, a genuine receipt got the answer for a forgery.
- **Cause:** Verification used only the listed signers, which are those for new receipts. No call named the retired
  ones.
- **Fix:** `keelhaul_getRetiredSigners`, and `retiredSigners` in `keelhaul_network`, give each retired key with its last
  deadline. The command and both clients verify an old receipt as the rules do. A new receipt still needs a listed key.
  That alone accepted too much (bug 217).
- **Cost:** A new method, a new field, and `Network.Verify` in Go. A gateway makes one more call to an oracle for each
  `keelhaul_network`.
- **Test:** `TestAnOldReceiptStaysValidAfterItsKeyHasLeftTheList`, which fails without the fix, and its twin in the
  TypeScript SDK. The tester's script now passes.
