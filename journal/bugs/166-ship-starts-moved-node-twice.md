# 166. After a node is moved off a host that stays in use, `ship` starts it there again

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The node ran on both hosts under one name. `status` sometimes reported health, and once the next
  failover failed.
- **Cause:** Unpacking removes no unit, and a node listens on all interfaces without checking that it is on its own
  host.
- **Fix:** `deploy/pack.sh` writes the host's name into the configuration directory, and a node refuses to start if
  network.toml puts it elsewhere. The runbook also says to disable the unit.
- **Cost:** A packed configuration has one more file for each node (see bug 179).
- **Test:** `TestAHostGetsItsOwnKeysAndUnitsAndNoOthers`, which fails without the fix. The tester's script now passes.
