# 1599. A final block that no disk has is gone

- **State:** limit
- **Found by:** an independent review of the tests
- **How it showed:** If a chain and most members had ever lost any data, the judge let any block be missing, even as
  `pruned`.
- **Cause:** The disasters can destroy every copy, and the judge knew only that some fault had taken data.
- **Fix:** `pruned` fails a seed unless the network prunes. A chain may lack a block only if it says so, and it and most
  members lost data after that block was due. A successor may undo a block only after its plan has asked for
  `--lose-chain-blocks`. Each such block, claim and undone payout is printed and counted. The judge does not read the
  disks, so it cannot tell whether one still had a copy.
- **Test:** `TestAFinalBlockOutlivesTheDisksOfItsChainAndOfAllMembers` is expected to fail, and `TestSeeds` counts the cases.
- **Limit:** Take two networks that differ only in the transactions of one final block, and destroy every copy of that block in
  both, and all that was derived from it. The same bytes are left, so whatever brings back one of the blocks is wrong in the other
  network. A hash that survives tells the two apart, but gives neither back. More copies only raise the number of disks that it takes.
