# 164. After a large bundle has spilled into the next block, the base fee is refused although the first block has room

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 13% of the first open block free, a transfer at the base fee got `underpriced`.
- **Cause:** The price counted a block that takes no more legs as full.
- **Fix:** The room that a spill leaves behind is sold at the base fee, in the next block. A request with
  `maxBlocksAhead` 1 still gets `block_full`. That is right: it would otherwise appear before an earlier promise,
  against the order of promises. docs/api.md now says so. A second spill still used the room up: see bug 218.
- **Cost:** A change of the book's rules and of its checkpoint.
- **Test:** `TestTheRoomThatASpillLeavesBehindCostsTheBaseFee`, which fails without the fix. The tester's script also
  counts that `block_full`, so it still fails. A copy without that condition passes.
