# 2721. A zone with half of the chains keeps a restart down

- **State:** limit
- **Found by:** an independent check of the restart by an intact majority, on real processes
- **How it showed:** `init` with three zones and four chains puts two chains into one zone. After a power cut that left that zone off,
  nothing was served, and the members named `admin waive`. To repeat it, kill all nodes of such a network, and start those of the other two zones.
- **Cause:** [Most voices must agree](../intact-majority.md), and two of four chains are not most.
- **Proof:** However four chains without standbys are put into three zones, one zone has two. To do without it, an election would have to do
  with half of the voices, and two elections could then hear no witness in common.
- **Fix:** None. The manual's section on zones says so.
- **Cost:** none
- **Test:** `TestBadChainsKeepRestartedSequencersDownOnlyIfTheyAreMostOrNoAnchorVouches` has half of the chains silent.
