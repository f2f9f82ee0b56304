# An index that knows its gaps

**Problem.** A chain's index of pruned blocks did not know which blocks it covered. Damage, a full disk, an empty disk and a
recovery each left a gap, and every transaction in it read as null (bugs 143, 1326, 1327 and 1328).

**Choice.** Each table names its blocks, and a small file names the horizon, before which tables were dropped for room. Any
other pruned block that no table has is a gap. The members keep the same index beside their copies, and every node fills its
gaps from the others with one transfer. That replaced the second index which a chain kept of its standby's tables.

While a gap may still be filled, an unknown hash is `unavailable`. Once most peers lack it too, the answer is `pruned`, until
the horizon passes the gap. Wallets then cannot tell a replaced transaction from a paid one, which is the truth.

A table names its first block in an entry that no hash has. So release 4 still reads it, and a node can go back. A table of
release 4 is taken to begin where the one before it ends.

**Cost.** Each member sorts the hashes of every chain once, and stores an eighth of `retain_mib` more for each. That was not
measured under load.
