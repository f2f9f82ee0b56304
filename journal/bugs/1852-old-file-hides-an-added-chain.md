# 1852. Sequencers that go back with their network.toml ignore an added chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** All sequencers were restored with their anchors and a file from before `add-chain`. They signed a
  number again, although the added chain ran and knew it.
- **Cause:** They passed over every chain that the file lacks (325aea3f), since `add-chain` may have been interrupted.
  Members did the same. No fix caused it: release 4 fails too.
- **Fix:** Both await every chain that the record lists as running. `admin waive` and `--waive` take the name of a chain
  that the file lacks. `keelhaul up` waives such a chain itself, since all its nodes share one file. An earlier attempt
  lacked that, and kept a local network down.
- **Cost:** If most replicas restart between `add-chain` and the shipping of its file, they need the node or a waiver
  (bug 1850).
- **Test:** `TestAnOldFileHidesNoChainThatHasRun`, which failed before,
  `TestMembersAwaitARecordedChainThatTheirFileLacks` and `TestALocalNetworkStartsAfterInterruptedChangesOfItsChains`.
