# 9. A node whose disk corrupts data still reports ready

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A node answered reads with errors, while `/readyz`, `/status` and `keelhaul_ready` said that all
  was well.
- **Cause:** A failed read of a log was only logged.
- **Fix:** A read that fails its checksum, or that the device cannot serve, marks the process. From then on every role
  reports that it is not ready, and `/status` has `diskDamaged`. Damage that nobody has read is found at the next read
  or restart.
- **Cost:** none
- **Test:** `TestANodeThatHasReadDamagedDataIsNotReady`, which fails without the fix.
