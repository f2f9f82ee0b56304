# 4630. With a large ledger, an empty oracle never catches up

- **State:** fixed
- **Found by:** the search for the cause of [4304](4304-settlement-falls-behind-on-a-starved-host.md)
- **How it showed:** An emptied oracle logged "cannot follow a settlement member" for two minutes, until the test gave up (G23).
- **Cause:** A member that has pruned sends a checkpoint first. It encoded that before it sent a byte, and the whole of it had to arrive within the timeout of one block,
  which is 2.5 s by default. A checkpoint grows with every payment. Once it took longer, each try failed, and cost the member another encoding. An empty member,
  `keelhaul follow` and a backup read the same stream.
- **Fix:** The member sends the header first, and a gateway passes it on at once. A reader that is told of a checkpoint waits 30 s for its start, and then gives each 256 KiB the time of a block.
  Between members, empty chunks keep the transfer open meanwhile.
- **Cost:** A member that dies silently just after its header holds its reader up for 30 s. The checkpoint may be of a later block than the header names, which release 6 accepts.
- **Test:** `TestAnEmptyDiskTakesACheckpointThatOutlastsTheTimeoutOfABlock` and `TestATransferThatWritesNoBytesOutlastsTheIdleTimeout`
