# 182. `keelhaul up` stops a network whose launch is over five minutes ahead

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `up` gave up waiting for service, and stopped every node.
- **Cause:** Since the fix of bug 95, no chain accepts requests before the genesis time, and `up` waited for that.
- **Fix:** Before the genesis time, `up` waits only for the nodes to be ready.
- **Cost:** none
- **Test:** `TestANetworkStartsBeforeItsLaunch`, which fails without the fix. The tester's script now passes.
