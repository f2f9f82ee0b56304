# 4303. A chain with a surety gets no promise in outages through which other chains serve

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** A chain with a surety closes within a second of the loss of most members, and in a failover of members of release 6. After an outage of the sequencers it opens up to a settlement block late (G17, G19, G22, G28, G30).
- **Found by:** an independent check, by reading
- **How it showed:** The limits of G52 had come to overrule those guarantees, with no proof that they must. G28 allows 15 s without settlement.
- **Cause:** The fix of [bug 4012](4012-team-farms-an-outage.md). The record excuses what is stated in an outage, so the leader sells nothing that it might excuse.
- **Fix:** None was tried, and the closure stays, since the loss that it prevents is worse. The new action of the record that [bug 4261](4261-team-sees-a-cut-before-the-leader.md) needs
  would let such a chain stay open in a cut.
- **Test:** `TestASuretyClosesNoChainInAFailoverOfMembersOfRelease6` is expected to fail.
