# 1770. `finish-upgrade` could return before the gateways applied the new rules

- **State:** fixed
- **Found by:** a review
- **How it showed:** Only by reading.
- **Cause:** It waited for a rule of release 4, which was in force already.
- **Fix:** It waits until a quote for a payment to the filler is refused. The test fails at the next release, until the
  probe is changed.
- **Test:** `TestFinishUpgradeWaitsForARuleOfThisRelease`
