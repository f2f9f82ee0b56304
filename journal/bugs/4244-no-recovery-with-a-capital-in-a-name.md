# 4244. No network can be recovered after the removal of a founding chain whose name has a capital or an underscore

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The plan ended with `"Quay" is no name for a chain`.
- **Cause:** The rule for new names was applied to an old one.
- **Fix:** It is not. The node also goes to another member's host if the first has no free port.
- **Cost:** None.
- **Test:** `TestAChainThatComesBackHasNoOldCertificateAndMayHaveAnyName`.
