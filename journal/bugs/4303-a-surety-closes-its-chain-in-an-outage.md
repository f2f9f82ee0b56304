# 4303. A chain with a surety gets no promise in outages through which other chains serve

- **State:** partly fixed
- **Kind:** slow or stopped
- **In short:** A chain with a surety closes in outages of the members through which other chains serve.
- **Known issue:** A chain with a surety closes within a second of the loss of most members, and in a failover of members of release 6. After an outage of the sequencers it opens up to a settlement block late (G17, G19, G22, G28, G30).
- **Found by:** an independent check, by reading
- **How it showed:** The limits of G52 had come to overrule those guarantees, with no proof that they must. G28 allows 15 s without settlement.
- **Cause:** The fix of [bug 4012](4012-team-farms-an-outage.md). The record excuses what is stated in an outage, so the leader sells nothing that it might excuse.
- **Fix:** A leader that is cut off alone no longer closes the chain; see [bug 4701](4701-a-leader-cut-off-alone-closes-a-chain.md). The other closures stay.
- **Why a cut must close it:** Suppose that the chain stayed open. Once the record shows the cut, its team buys penalties, and drops its link to the sequencers before
  the legs arrive. That leaves the same record as sequencers that lose the chain a little later than settlement, whose legs no member can relay. So either a team takes its
  surety's worth from the escrow at each cut, or an honest one pays for the operator's outage. The sequencers cannot tell the loss of most members from a cut, nor
  a failover of members of release 6, which answer nothing meanwhile. Only the reopening after an outage could come sooner, by up to a settlement block.
- **Test:** `TestASuretyClosesNoChainInAFailoverOfMembersOfRelease6` is expected to fail.
