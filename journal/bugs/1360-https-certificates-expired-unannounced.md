# 1360. Nothing warned that the gateways' certificates for HTTPS expire

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With one day left, `status` was green, and the metric said five years.
- **Cause:** Both described only the certificates with which nodes know each other.
- **Fix:** `status` names a gateway's certificate that is due, and the operator's own. The metric covers generated ones, and
  `key certificate` renews those when they are due.
- **Test:** `TestAGeneratedCertificateForHTTPSIsRenewedOnceItIsDue`, `TestProblems`
