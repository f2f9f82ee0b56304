# 1852. Sequencers that go back with their network.toml ignore an added chain

- **State:** open
- **Found by:** an independent check
- **How it showed:** All sequencers were restored with their anchors and a file from before `add-chain`. They signed a number
  again, although the added chain ran and knew it.
- **Cause:** They passed over every chain that the file lacks (325aea3f), since `add-chain` may have been interrupted. No fix
  caused it: release 4 fails too.
- **Fix:** None. Waiting for an unlisted chain that has a final block was tried, and undone: a local network then no longer
  started after an interrupted `add-chain` (`TestALocalNetworkStartsAfterInterruptedChangesOfItsChains`).
- **Cost:** None.
- **Test:** `TestAnOldFileHidesNoChainThatHasRun` is expected to fail.
