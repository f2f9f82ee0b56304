# 1940. A seed's story differs between two clones of one commit

- **State:** fixed
- **Found by:** runs of the simulation of whole nodes in several clones
- **How it showed:** A seed that passed in one clone could fail in another, and so in CI. The traces of seeds 1 to 3 all
  differed.
- **Cause:** The program held its clone's path, which moved every address. A client's ID is the hash of a pointer, and
  some maps have pointers as keys.
- **Fix:** The simulation is built with `-trimpath`, so every clone gets the same program, byte for byte. It also hashes
  pointers by the order of their first use, and sees one core on any machine. The hashing alone left some seeds apart.
- **Cost:** None in the product. Another Go version, C compiler or kind of processor may still tell other stories.
- **Test:** `TestTheSimulationIsTheSameProgramInEveryClone`
