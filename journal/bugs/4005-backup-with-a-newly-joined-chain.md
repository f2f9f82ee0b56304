# 4005. A backup with a newly joined chain reports success, and `recover` makes no network from it

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A successor in which a joined chain went back to block 0 ended with `the checkpoint's accounts are not those of block 0`.
- **Cause:** The salvage had no accounts for that block, which only `imports/NAME` has. `backup` checked only the first half of a plan.
- **Fix:** `imports/NAME` is one of the chain's disks, from any configuration or backup, and each backup has it. So the chain's first blocks can be
  salvaged without a checkpoint too. `backup` plans a whole successor from its own directory, and fails if nothing has a joined chain's state. A plan
  names that loss, and needs `--lose-chain-blocks` for it.
- **Cost:** A backup is larger by each joined chain's first state, and salvages each chain twice.
- **Test:** `TestRecoveriesKeepAllOfAJoinedChain`.
