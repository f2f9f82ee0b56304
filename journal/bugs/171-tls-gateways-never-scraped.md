# 171. The runbook's Prometheus never scrapes gateways that serve TLS

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** NodeDown fired for healthy gateways. Enabling the line that prometheus.yml offered stopped all
  scraping.
- **Cause:** The runbook did not mention the line, and its path to gateways.crt was wrong.
- **Fix:** The path is right, and the runbook's steps enable the line when the file exists.
- **Cost:** none
- **Test:** `TestPrometheusTakesTheRules` runs the runbook's steps, and fails without the fix. The tester's script
  passes when it enables the line as the runbook now does.
