# 100. If a settlement block covers more than eight slots, healthy senders get `sender_recovering`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With slots of 250 ms and settlement blocks of 4 s, up to a fifth of one sender's requests were
  refused, and no leg missed.
- **Cause:** A chain keeps eight blocks behind its final one in memory. Its `Pong` silently left out older ones, and the
  book read that as "no leg acknowledged".
- **Fix:** `Pong.Forgotten` says where the chain's report starts, and the block window starts there too. The blocks
  before it are final, so the book learns their legs from settlement. After a long stall that came too late; see
  bug 259.
- **Cost:** A new field in the wire format.
- **Test:** `TestAPongSaysWhichBlocksItLeavesOut` and `TestAWindowSaysNothingOfTheBlocksThatTheChainHasForgotten`, which
  fail without the fix. The tester's script now passes.
