# 2360. After a renewal, Node.js and Python rejected the gateway

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the new `gateways.crt`, Node.js gave `DEPTH_ZERO_SELF_SIGNED_CERT` once the gateway had restarted.
- **Cause:** The file had two certificates with one subject, and OpenSSL tries only the first.
- **Fix:** Each generated certificate has a subject of its own. `key certificate` also renews one that is hidden in that way.
- **Test:** `TestAGeneratedCertificateForHTTPSIsRenewedOnceItIsDue` and `TestARenewalMendsACertificateThatAnOlderOneHidesFromOpenSSL`.
