# 309. A configuration directory from a backup reissues the name of a stopped gateway, without a warning

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** gateway-3 was down for a moment, and was not in the sequencers' files. `admin add-gateway` in an
  older backup issued a second certificate for it.
- **Cause:** With the fix of bug 296, sequencers named only the gateways that were connected just then.
- **Fix:** They name every gateway that has connected since they started. One that has been down for longer is known
  only to the files that list it, so the command now always says to check the name after a restore. That case is left.
  The backup is the same whether or not a gateway was added after it, and so are the sequencers if that gateway has not
  run since they started. Only names that are drawn at random would be safe, and the documented names are numbered.
- **Cost:** none
- **Test:** `TestANewGatewayIsAnsweredOverItsOwnConnectionAndLeavesNothingBehind`, which fails if the transport forgets
  a gateway. That the status passes the list on is shown only by the tester's script, in which the command now issues
  gateway-4. `TestABackupDoesNotReissueTheNameOfAGatewayThatNoRunningNodeKnows` is expected to fail.
- **Known issue:** In a configuration directory from a backup, `admin add-gateway` can reissue the name of a later
  gateway that has been down since the sequencers last started. Check the new name, and remove it if it is taken.
