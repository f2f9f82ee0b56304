# 260. The dashboard calls a retired key's genuine receipt invalid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Once a retired key had left the list of signers, the page showed `invalid_receipt` for its
  receipts.
- **Cause:** Bug 151 in a third client: the page verified against the listed signers alone.
- **Fix:** The dashboard verifies with the Go client's `Network.Verify`.
- **Cost:** none
- **Test:** `TestARetiredKeysReceiptIsValidUpToItsLastDeadline`, which fails if only listed keys count. The tester's
  script now passes.
