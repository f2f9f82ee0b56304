# 4851. At full load, a chain's node that has fallen behind its standby may not catch up

- **State:** partly fixed
- **Kind:** slow or stopped
- **Known issue:** At 15,000 legs a second on a busy machine, a chain's node that has lost its disk can take over 90 s to catch up with its standby (G23). The chain serves on, with no spare.
- **Found by:** [the schedule `final`](../runs/schedules-of-release-7.md)
- **How it showed:** Ferrow was not ready 90 s after its disk was wiped.
- **Cause:** A trace showed that it fetched a block in 0.9 to 1.3 s, adopted it in 0.2 to 0.8, and took up to 0.9 s to remove what it had fetched. Its twin made one every 2 s.
  The fetched blocks went through a background log, which backs off on a busy disk.
- **Fix:** That log no longer pauses, and up to four blocks stay in memory.
- **Cost:** The memory of four blocks, and a long fetch competes harder with other nodes on its disk.
- **Test:** `TestATrailingNodeFetchesWithoutPausesAndItsLastBlocksIntoMemory`, which fails without the fix.
  `TestATrailingNodeCatchesUpAlthoughEachFetchTakesLongerThanASlot` is expected to fail.
- **What remains:** In one run with the fix, ferrow was ready after about 65 s. Quay, whose old disk needed a rebuild, was not after 90 s. That run had no trace. A node must have a whole block from the sequencers before that is final, and
  it does not fetch while it adopts.
  In a later run, on a host that withheld less, they took about 40 and 55 s.
  The test shows that no bandwidth helps once a fetch takes longer than a slot. The node would have to keep legs beyond the blocks that it lacks, which was not tried.
