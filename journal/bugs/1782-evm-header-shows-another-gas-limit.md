# 1782. An EVM chain's blocks do not show the gas limit that `set-chain` has set

- **State:** limit
- **Found by:** an independent check
- **How it showed:** After a change to 20 million, the named block and the next showed 2 billion.
- **Cause:** Every header has that limit, so that no block is over half full, and the base fee stays.
- **Fix:** None exists with an unmodified geth. It rejects a header whose limit differs from its parent's by a 1024th or more.
  To change the figure only in the answer would give a header that does not match its hash.
- **Cost:** none
- **Test:** none
- **Limit:** An EVM chain's headers always show a gas limit of 2 billion. `keelhaul_network` gives what a block sells.
