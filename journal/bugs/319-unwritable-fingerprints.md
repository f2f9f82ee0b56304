# 319. A member or an oracle stops if it cannot write `record.fingerprints`

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, the node failed at its next block. That breaks C3, since it can do without that file.
- **Cause:** The fix of bug 272 treated the file like the record itself.
- **Fix:** The node warns at each checkpoint, and carries on. It still stops if it cannot remove the fingerprints of a
  history that it gives up.
- **Cost:** none
- **Test:** `TestANodeCarriesOnWithoutItsFingerprints`, which fails without the fix.
