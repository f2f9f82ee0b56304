# 180. `status` reports health for a node that still listens at its old peer port

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After `replace` with the same host and a new peer port, `status` exited 0. The chain was lost to
  each sequencer that then restarted.
- **Cause:** The digest of bug 105 covers the addresses in the file, not those at which the node listens.
- **Fix:** A node's `/status` says if the two differ, and `keelhaul status` reports it.
- **Cost:** none
- **Test:** `TestANetworkStartsBeforeItsLaunch`, which fails without the fix. The tester's script now passes.
