# 260. The dashboard calls a retired key's genuine receipt invalid

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** By reading: the page verified a receipt against the listed signers alone.
- **Cause:** Bug 151 in a third client.
- **Fix:** The dashboard verifies with the Go client's `Network.Verify`.
- **Cost:** none
- **Test:** `TestARetiredKeysReceiptIsValidUpToItsLastDeadline`, which fails if only listed keys count.
