# 805. An interrupted add-standby leaves a local standby that never starts

- **State:** fixed
- **Found by:** an independent check that killed the operator's commands
- **How it showed:** `status` said that the standby was down, and a second `add-standby --dir` that the chain had one.
- **Cause:** The command writes `network.toml` and then starts the node, and took the entry alone for a finished addition.
- **Fix:** It starts a listed standby that the local network has not taken up.
- **Cost:** none
- **Test:** `TestAChainWithAStandbyLosesEitherNodeAndRefusesNothing`.
