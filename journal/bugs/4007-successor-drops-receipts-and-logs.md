# 4007. A successor drops an EVM chain's blocks, receipts and logs, and its plan says that no block is lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a successor from whole disks, a receipt of a minute before was `pruned` at both nodes.
- **Cause:** The engines' directories were moved aside, and an empty engine starts from the latest copy of the state.
- **Fix:** `recover` copies each engine's directory that it finds, and tells the operator to leave any other in place. If it finds none, or the chain
  goes back, the plan names the blocks that may be lost.
- **Cost:** A successor needs the time and the room for those copies, and the engines must be stopped.
- **Test:** `TestRecoveriesKeepAllOfAJoinedChain`.
