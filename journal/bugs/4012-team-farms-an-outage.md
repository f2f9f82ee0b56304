# 4012. A team that sees an outage of the sequencers takes its surety's worth from the escrow

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The sequencers were cut from settlement, and went on promising. A team saw that in the record, bought 2 ether of
  penalties, and stopped its node. Its surety repaid nothing. The first second after a restart did as well.
- **Cause:** The record excuses every leg that is stated up to the block that ends an outage, and the leader did not know that rule.
- **Fix:** The leader closes each chain whose surety an outage would spare, once the news of a settlement block is 750 ms late and most
  members are silent. It opens it once a status shows that settlement hears the sequencers, by the new field `Unheard`. Beside members of
  release 6, it waits for two blocks after a silence. Both sides take the length of a silence from `penalty.LongestSilence`. The first
  version closed on any late block, and the simulation showed that a failover of settlement then refused requests, against G28. So a member
  that has no status now says so, with `NoStatus`.
- **Cost:** Such a chain gets `chain_lagging` from under 2 s after most members are lost, and not from 15 s, since the leader cannot tell
  that from a cut. While most members run release 6, a slow failover of theirs does the same. After an outage of the sequencers it opens up
  to one settlement block later than the others. The promises of the first second or two of a cut are still excused.
- **Test:** `TestAChainWithASuretySellsNothingThatAnOutageWouldExcuse` and `TestAFailoverOfSettlementClosesNoChain`.
