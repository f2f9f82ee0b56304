# 56. `admin replace` silently undoes another edit that runs at the same time

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** In 27 of 40 rounds of parallel commands a node kept its old address, and in 6 a removed gateway
  came back, all with exit 0.
- **Cause:** `replace`, and `keelhaul up`, loaded and saved network.toml without the directory's lock.
- **Fix:** `config.EditTopology`, which holds the lock, is now the only way to save that file.
- **Cost:** none
- **Test:** `TestConcurrentEditsAllTakeEffect`, which fails without the lock. The tester's script now passes.
