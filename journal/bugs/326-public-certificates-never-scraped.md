# 326. The runbook's Prometheus never scrapes gateways that have certificates from a public authority

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Every scrape of those gateways failed, so NodeDown fired for good, and the alerts that read their
  metrics never could.
- **Cause:** The fix of bug 171 named `gateways.crt` as `ca_file`, which replaces the system's authorities.
- **Fix:** The runbook gives that file to Prometheus as `SSL_CERT_FILE`, which leaves the system's directory of
  authorities in use.
- **Cost:** Prometheus must be restarted when `gateways.crt` changes.
- **Test:** `TestPrometheusTakesTheRules`, which fails with the old steps. The tester's script passes once it follows
  the new step.
