# 309. A configuration directory from a backup reissues the name of a stopped gateway, without a warning

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** gateway-3 was down for a moment, and was not in the sequencers' files. `admin add-gateway` in an
  older backup issued a second certificate for it.
- **Cause:** With the fix of bug 296, sequencers named only the gateways that were connected just then.
- **Fix:** They name every gateway that has ever connected, and keep those names on their disks. What is left is a
  gateway that has never run, or whose name has gone with the disks of all sequencers that answer. The command always
  says to check the name after a restore. That case cannot be fixed: the backup and every node that can be asked are the
  same whether or not such a gateway was added, so the command must give the same name in both. Only names that are
  drawn at random would be safe, and the documented names are numbered.
- **Cost:** A sequencer has a new file, `gateways-seen`.
- **Test:** `TestANewGatewayIsAnsweredOverItsOwnConnectionAndLeavesNothingBehind` fails if the transport forgets a
  gateway, and `TestTheNamesOfGatewaysOutliveRestarts` if the disk does. That the status passes the list on is shown
  only on real processes, where the command now issues gateway-4, also after a restart of all sequencers.
  `TestABackupDoesNotReissueTheNameOfAGatewayThatNoRunningNodeKnows` is expected to fail.
- **Known issue:** In a configuration directory from a backup, `admin add-gateway` can reissue the name of a later
  gateway that is in no sequencer's `network.toml`, and has never connected to one on its present disk. Check the new
  name, and remove it if it is taken.
