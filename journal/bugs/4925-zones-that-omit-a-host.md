# 4925. `status` is green although the zones omit hosts

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A `[zones]` that was written by hand named none of the hosts, and nothing said so.
- **Cause:** Only the commands that add or move a node checked the zones.
- **Fix:** `status` names those hosts as a problem.
- **Cost:** Such a network is no longer healthy until its list is whole.
- **Test:** `TestZonesThatOmitAHostAreAProblem`
