# 1241. After a short partition, a chain's blocks become final a second late

- **State:** open
- **Found by:** seed 14428092217240 of the simulation of whole nodes, at `3f06a491`
- **How it showed:** A chain was cut off for 1.8 s. It got promises again 0.3 s after the cut had healed, but its blocks became
  final only after about 1.6 s. A sender whose leg may have missed got `sender_recovering` for 0.9 s longer than the
  simulation expects, where it allows 0.5 s. Every answer was right, and nothing was lost.
- **Cause:** Not proven. A member only reads the feed of a chain's blocks. If the chain has given that connection up, the
  member learns so from its next keep-alive probe, and those are a second apart. A block is not final before it is copied.
- **Tried:** Nothing. A shorter timeout on the feed would also cut off a chain that is only busy. The judge is unchanged, so
  a fresh seed can fail in this way.
- **Test:** None. A seed's story changes with every build.
