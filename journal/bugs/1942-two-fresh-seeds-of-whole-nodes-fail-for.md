# 1942. Two fresh seeds of whole nodes fail for no known cause

- **State:** open
- **Found by:** fresh seeds of the simulation of whole nodes
- **How it showed:** In seed 9034937229909 of 722555df, a chain was mute for 12 s while it was removed, and a promised
  block was then in no record. In seed 207340585086 of 2ee673b6, a user waited 3.06 s for one call, while the disks of a
  sequencer, a member, another chain and the only oracle failed.
- **Cause:** Not known. In the first, the judge may lack the case of a chain that leaves before its last blocks are
  final. In the second, the gateway may have waited for the oracle.
- **Fix:** None was tried. About 1,600 fresh seeds were played.
- **Cost:** none
- **Test:** None is pinned. Each seed replays at its commit.
- **Known issue:** Two fresh seeds of the simulation failed for no known cause.
