# 147. `admin hand-over --to` deposes the leader for a sequencer whose key is not active

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The lead changed twice, and the command blamed an election and said to try again.
- **Cause:** A replica said that it could lead without asking its state machine.
- **Fix:** A sequencer whose key is not active says that it cannot lead (`SetUnfitToLead`), so no hand-over chooses it,
  whether by command or at a stop. It may still win an election, because it may have the only complete log. If it then
  finds nobody to take over, it tries again after 25 ms instead of a second.
- **Cost:** none
- **Test:** `TestALeaderDoesNotHandOverToAReplicaWhoseKeyIsNotActive`, which fails without the fix. The quicker retry
  has no test. The tester's script now passes.
- **Since then:** A winner without an active key makes way within the 3 s of G17, as
  `TestWhoeverWinsAnElectionTheOnlyActiveKeyServesInTime` shows.
