# 804. After a recovery, the sequencers wait for founders that were removed

- **State:** fixed
- **Found by:** an independent check of changes of replicas, on real processes
- **How it showed:** Two of the first three sequencers had been replaced. Then most members lost their disks, and `recover`
  made a new group. The network stayed down: `the best log has a voter that network.toml lacks`.
- **Cause:** Such a group begins with an override. Unlike that of `admin override`, it named no voters, so the new log had
  those of the network's first log.
- **Fix:** Both take the voters from the operator's `network.toml`, by one function.
- **Cost:** none
- **Test:** `TestANewGroupsOverrideBeginsWithThePresentSequencers`.
