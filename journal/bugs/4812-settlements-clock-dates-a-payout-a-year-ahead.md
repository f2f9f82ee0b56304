# 4812. A wrong clock at settlement's leader dates the record

- **State:** fixed
- **Found by:** the simulation of whole nodes, in a new script that steps the clocks of each role by ten minutes, an hour or a year
- **How it showed:** The members' clocks were a year ahead for 4 s. A payout of those seconds stayed pending for the whole grace period. By reading, a chain that is added then would start a year
  later, and so would a change of a chain or of the operator.
- **Cause:** A block's time was the leader's wall clock.
- **Fix:** If most sequencers are over a minute from that, and nearer to the time of the last block, the block gets theirs. Their questions have carried it all along. A step at the sequencers
  alone moves nothing, so settlement stays a witness of its own for the chains.
- **Cost:** If the sequencers' clocks are far behind when settlement returns from a still longer outage, its blocks have their time until they are put right.
- **Test:** `TestABlockGetsTheSequencersTimeOnlyIfTheLeadersClockHasLeftIt`, `TestServiceIsNormalSoonAfterTheClocksOfAnyRoleWereFarWrong`
