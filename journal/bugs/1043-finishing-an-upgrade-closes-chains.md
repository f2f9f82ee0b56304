# 1043. Finishing an upgrade closes every chain for up to a slot

- **State:** fixed
- **Found by:** random seeds of the simulation, before any release had it
- **How it showed:** With no fault, requests got `chain_lagging` from `finish-upgrade` until their chain's window next changed.
- **Cause:** The book forgot its block windows at any change of rules. But since release 2, an entry has only the windows
  that have changed.
- **Fix:** The book forgets them only if its old rules were those of release 1 or earlier.
- **Test:** `TestTheFirstEntryOfNewRulesClosesNoChain`, which fails without the fix.
