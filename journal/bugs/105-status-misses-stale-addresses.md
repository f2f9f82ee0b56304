# 105. After a `replace`, `status` reports health although one host has the old addresses

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `status --wait` exited 0, and the leader's death then stopped the network.
- **Cause:** `/status` said nothing about the addresses that a node uses.
- **Fix:** `/status` gives a digest of them, and `keelhaul status` names each node whose digest differs from its own.
- **Cost:** Hosts that are meant to know a node under different addresses are reported too.
- **Test:** `TestProblems`, which fails without the fix. The tester's script now passes.
