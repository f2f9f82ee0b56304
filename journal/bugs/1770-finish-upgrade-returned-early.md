# 1770. `finish-upgrade` could return before the sequencers applied the new rules

- **State:** fixed
- **Found by:** a review
- **How it showed:** Only by reading.
- **Cause:** It asked for a quote that a rule of release 4 refuses, and that rule was in force already.
- **Fix:** The leader says in `/status` whether its book has the latest rules, which needs no change for later releases. A
  first fix probed a rule of release 5 instead. It passed against a mock, but a real quote cannot carry the value that the
  rule needs.
- **Test:** `TestAnUpgradeIsFinishedOnlyOnceTheLeaderHasTheNewRules`
