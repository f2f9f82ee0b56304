# 309. A configuration directory from a backup reissues the name of a stopped gateway, without a warning

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** gateway-3 was down for a moment, and was not in the sequencers' files. `admin add-gateway` in an
  older backup issued a second certificate for it.
- **Cause:** With the fix of bug 296, sequencers named only the gateways that were connected just then.
- **Fix:** They name every gateway that has connected since they started. One that has been down for longer is known
  only to the files that list it, so the command now always says to check the name after a restore.
- **Cost:** none
- **Test:** The test of an added gateway's connection, in `internal/platform/transport`, checks the new list. In the
  tester's script the command now issues gateway-4.
