# 1303. `remove-member` removed a chain's last copy

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The members were replaced one by one while a chain was down. Each command succeeded, and the chain
  could never rebuild.
- **Cause:** A member copied only from the chain, and was ready with an empty copy once it had missed the chain.
- **Fix:** While no node of a chain feeds it, a member completes its copy from the other members. A removal needs a majority
  of the rest with whole copies, up to the block that was final when the command began.
- **Cost:** Members serve copies to each other, with one new transfer. While no node has a whole copy of a chain, members
  can be neither added nor removed.
- **Test:** `TestWhileAChainIsDownANewKeeperCatchesUpOnlyWithAnothersCopy`,
  `TestANodeIsRemovedOnlyIfTheRestHoldsEveryFinalBlock`
