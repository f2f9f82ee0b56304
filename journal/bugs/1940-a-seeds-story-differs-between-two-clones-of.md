# 1940. A seed's story differs between two clones of one commit

- **State:** fixed
- **Found by:** runs of the simulation of whole nodes in several clones
- **How it showed:** A seed that passed in one clone could fail in another, and so in CI. Now and then even two runs of
  one program differed.
- **Cause:** Three things let the real heap into a story. A node's metrics had its size, and so changed the length of
  packets. A client's ID is the hash of a pointer. And a full port chose the connection to evict from a map with
  pointers as keys. The program held its clone's path, which moved the heap.
- **Fix:** A simulated HTTP server closes its connections in the order of their arrival, and not of their addresses.
  The simulation's metrics about the real process are constant, it hashes pointers by the order of their first
  use, and it sees one core. A port keys its connections by serial numbers. `-trimpath` gives every clone the same
  program, byte for byte; that alone was not enough.
- **Cost:** Eight bytes for each holding of a port. Another version of Go still tells other stories.
- **Test:** `TestTheSimulationIsTheSameProgramInEveryClone`, and `TestASeedReplaysExactly`, whose second run now has
  another heap
