# 1428. The receipts of a failover could not be fetched again

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After 72 s their look-ups had no signature, although their signer was up.
- **Cause:** A leader kept only the signatures of its own frames, and not those of the batches that it had inherited.
- **Fix:** A leader signs every batch for which it has no kept signature.
- **Test:** `TestALeaderFillsItsHolesAndSharesItsSignatures`
