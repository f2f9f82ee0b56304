# 1943. A judge left a damaged leader running, and blamed its answer to a late resend

- **State:** fixed
- **Found by:** fresh seeds of the simulation of whole nodes
- **How it showed:** In seed 23724830409927 of 9d283bf7, a late resend got `outcome_unknown` for 30 s.
- **Cause:** The leader's copy of the promise was damaged. The leader found that only at the resend, and asked for a
  restart (G24). The simulated operator looked for damage only at the gateway that it had called.
- **Fix:** After a resend without an answer, the operator also restarted each sequencer whose disk a fault had damaged.
  Since bug 2101 such a leader hands over, and the operator acts only if no sequencer is ready.
- **Cost:** none
- **Test:** `TestAResendIsAnsweredOnceADamagedLeaderHasHandedOver`
