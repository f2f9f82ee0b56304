# 4240. A leader writes a field that the sequencers of release 6 cannot read

- **State:** fixed
- **Found by:** an independent check, before any release had the bug
- **How it showed:** With a new leader and a new node of an EVM chain, a request without funds made the sequencers of release 6 panic, also at each restart.
- **Cause:** The fix of bug 3000 was written as a part of release 6, but that was released without it. So its field of the log, and its state of a waiting request, came under `Rules11`.
- **Fix:** Both begin with `Rules12`. We read every other change since release 6 for the same mistake, and found only bug 4241.
- **Cost:** Bug 3000 lasts until `finish-upgrade`.
- **Test:** `TestUnderTheRulesOfRelease6NobodyWaitsForAChainsReport`
