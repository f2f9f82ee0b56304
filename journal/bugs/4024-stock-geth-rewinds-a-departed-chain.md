# 4024. One start of geth without `--state.scheme hash` takes a departed chain back to block 0

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Geth chose the other scheme, found no state, and deleted every block.
- **Cause:** Geth tells the scheme by the root node of block 0's state, which a joined chain's database lacks if it was made from a later copy.
- **Fix:** Each such database gets that key, with an empty value, which reads as a missing node. Copies keep their format.
- **Cost:** None.
- **Test:** `TestAChainJoinsAndLeavesWithItsState`, which starts geth without the flag, as all tests of `leave` now do.
