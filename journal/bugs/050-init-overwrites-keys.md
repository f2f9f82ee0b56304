# 50. `keelhaul init` overwrites the operator's only keys if genesis.json is missing

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With genesis.json moved away, every command advised `keelhaul init`, which exited 0 and replaced 35
  of 39 key files, the operator's among them. `keelhaul up` did the same unasked. Two runs of `init` at once mixed two
  networks' keys.
- **Cause:** `config.Create` looked only for genesis.json, and then wrote without a lock or an fsync.
- **Fix:** `Create` locks the directory, refuses it if it holds any part of a configuration, and writes each file
  atomically and durably. The error for a missing genesis first advises copying it from a host.
- **Cost:** A directory that an interrupted `init` left half written must be removed by hand.
- **Test:** `TestCreateLeavesWhatRemainsOfAConfigurationAlone`, which fails without the fix, and
  `TestOnlyOneOfSeveralCreationsSucceeds`. The tester's script now passes.
