# 1743. Final blocks of an EVM chain went back to a discarded header

- **State:** fixed
- **Found by:** an independent check on real processes
- **How it showed:** After two cuts, each with a `set-chain` and a restart, final blocks showed the former fee recipient. No ether moved.
- **Cause:** The node had sealed those blocks twice. An EVM block's hash does not cover its fee recipient, and of two withdrawn blocks
  with one hash the store took the older.
- **Fix:** The store takes the later. And a node that is cut off from the sequencers too no longer seals at all.
- **Cost:** none
- **Test:** `TestOfTwoWithdrawnBlocksWithOneHashTheLaterIsFound`.
