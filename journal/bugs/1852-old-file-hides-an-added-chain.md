# 1852. Sequencers that go back with their network.toml ignore an added chain

- **State:** partly fixed
- **Found by:** an independent check
- **How it showed:** All sequencers were restored with their anchors and a file from before `add-chain`. They signed a number
  again, although the added chain ran and knew it.
- **Cause:** They passed over every chain that the file lacks (325aea3f), since `add-chain` may have been interrupted. No fix
  caused it: release 4 fails too.
- **Fix:** They await such a chain if it has a final block, or a gateway reports an entry that the log lacks. The bug remains
  before the chain's first final block, if no gateway has reported such an entry by the election.
- **Cost:** Sequencers with an old file wait for such a chain as for any silent one.
- **Test:** `TestAnOldFileHidesNoChainThatHasRun`, whose last case is expected to fail.
