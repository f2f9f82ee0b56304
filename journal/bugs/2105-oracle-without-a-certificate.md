# 2105. `status` is green beside an oracle that restarted members cannot hear

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** An oracle's certificate was lost, and `status` said nothing. After a power cut the oracle ran, and
  the members waited for it, advising to start it.
- **Cause:** Members await every listed oracle, and hear only one with a certificate. The check of the key files left
  oracles out.
- **Fix:** `status` reports an oracle whose certificate cannot be loaded, as it does any other node, and one that runs
  without it. The members' advice names the certificate.
- **Cost:** If that is ignored, restarted members still wait for the oracle or a waiver, as for any witness that has
  lost its keys (bug 1850). Release 4 passed over it.
- **Test:** `TestOnlyAnOutsidersOracleDoesWellWithoutACertificate`, which failed before.
