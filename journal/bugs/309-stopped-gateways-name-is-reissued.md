# 309. A configuration directory from a backup reissues the name of a stopped gateway, without a warning

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** gateway-3 was down for a moment, and was not in the sequencers' files. `admin add-gateway` in an
  older backup issued a second certificate for it.
- **Cause:** With the fix of bug 296, sequencers named only the gateways that were connected just then.
- **Fix:** At first the sequencers stored every name that they had seen, which missed a gateway that had never run. Now
  the command draws the name at random, and that file is gone.
- **Cost:** A script that expects a numbered name must give `--name`, and then answers for its being new. A local network
  still numbers its gateways.
- **Test:** `TestABackupDoesNotReissueTheNameOfAGatewayThatNoRunningNodeKnows`
