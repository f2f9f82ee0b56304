# 4043. After one engine of two is rebuilt, `eth_getLogs` from `earliest` succeeds without the older events

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A search from `earliest` gave 1 of 4 events, and one from block 0 gave all.
- **Cause:** Each node took `earliest` for its own first block, so the gateway never asked the other.
- **Fix:** A node asks its twin, in the new transfer `first-block`, and takes the lower number. If it lacks that block, it refuses as `pruned`, and
  the gateway asks the other. If the twin has never answered, the node assumes that it has what the node's own log has.
- **Cost:** Such a read takes a round trip more. It fails while the only node with those blocks is down.
- **Test:** `TestEarliestIsTheFirstBlockOfEitherNode`.
