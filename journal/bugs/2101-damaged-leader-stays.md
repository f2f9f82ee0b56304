# 2101. A leader with a damaged archive does not hand over

- **State:** fixed
- **Found by:** the simulation of whole nodes (bug 1943)
- **How it showed:** Repeats of its old requests got `outcome_unknown` until it was restarted.
- **Cause:** Damage played no part in the choice of a leader.
- **Fix:** A sequencer that has found damage counts as just too slow (bug 2167), and so makes way. To call it unfit would keep it
  from relieving a leader that cannot serve at all.
- **Cost:** One hand-over.
- **Test:** `TestAResendIsAnsweredOnceADamagedLeaderHasHandedOver`, which failed before. The simulated operator now
  restarts a damaged sequencer at a resend only if none is ready.
