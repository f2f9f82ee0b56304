# 192. After a power cut of a chain and the sequencers, the chain seals without the last receipt's leg

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All were back within a second, and the newest receipt that a client held was broken in most rounds.
- **Cause:** The chain took any majority's Pings as proof that it lacked no leg. A restarted sequencer's book lacks the
  last entries until a new leader has decided them again.
- **Fix:** A Ping says whether its replica is behind, which includes having inherited entries that are undecided. A
  restarted chain waits for a majority that is not, within the limit of bug 4. That limit was wrong after a long outage;
  see bug 258.
- **Cost:** A new field in `Ping`, within wire version 7. A chain that starts while the sequencers have no leader seals
  nothing for up to 15 s.
- **Test:** `TestARestartedChainDoesNotTrustSequencersThatHaveRestartedToo` and
  `TestNoPingVouchesForACursorThatLacksADeadLeadersLastLegs`, which fail without the fix. The tester's script now
  passes.
