# 1420. `remove-standby` was accepted while no peer could reach the other node

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A firewall closed the node's peer port. The command succeeded, and the chain then refused all requests.
- **Cause:** The command asked only whether the node called itself ready.
- **Fix:** Nodes report the peers that they dial in vain, and the command reads all those reports.
- **Test:** `TestANodeIsRemovedOnlyIfTheRestHoldsEveryFinalBlock`
