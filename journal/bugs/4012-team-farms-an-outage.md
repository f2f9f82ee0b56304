# 4012. A team that sees an outage of the sequencers takes its surety's worth from the escrow

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The sequencers were cut from settlement, and went on promising. A team saw that in the record, bought 2 ether of
  penalties, and stopped its node. Its surety repaid nothing. The first second after a restart did as well.
- **Cause:** The record excuses every leg that is stated up to the block that ends an outage, and the leader did not know that rule.
- **Fix:** The leader closes each chain whose surety an outage would spare, once most members have been silent for 300 ms and the next block
  may be out; see [bug 4261](4261-team-sees-a-cut-before-the-leader.md). It opens it once a status shows that settlement hears the
  sequencers, by the new field `Unheard`. Beside members of release 6, it waits for two blocks after a silence. Both sides take the length
  of a silence from `penalty.LongestSilence`. The first version closed on any late block, and the simulation showed that a failover of
  settlement then refused requests, against G28. So a member that has no status now says so, with `NoStatus`.
- **Cost:** Such a chain gets `chain_lagging` within a second of the loss of most members, and not after 15 s, since the leader cannot tell
  that from a cut. While most members run release 6, their failover does the same. After an outage of the sequencers it opens up to one
  settlement block later than the others. That cost is [bug 4303](4303-a-surety-closes-its-chain-in-an-outage.md), and what a team can still take is bug 4261.
- **Test:** `TestAChainWithASuretySellsNothingThatAnOutageWouldExcuse` and `TestAFailoverOfSettlementClosesNoChain`.
