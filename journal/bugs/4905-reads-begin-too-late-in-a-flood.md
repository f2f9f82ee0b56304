# 4905. In a flood, reads began too late to outlast a hiccup

- **State:** fixed
- **Found by:** seed 26 of the simulation of whole nodes, after the fix of bug 3440
- **How it showed:** A gateway 560 ms from its chain served 369 reads a second of its 467, where G16 asks for 80%. So it did in 4 of 24 stories of that flood alone.
- **Cause:** A read could begin with 1 s left. We infer that any further delay then canceled many under way, which closed their connections. Before that fix, a dip
  showed too, but the capacity was measured at about 400, since the connections came more slowly.
- **Fix:** A read gives up its wait once a third of its time is left. All 24 stories with connections, and 12 without, then served 95% or more.
- **Cost:** A read that has waited for 3.3 of its 5 s is refused, and no longer after 4.
- **Test:** That seed, which an unrelated edit can reshuffle, and the two tests of floods of reads.
