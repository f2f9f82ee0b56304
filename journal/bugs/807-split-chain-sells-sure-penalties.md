# 807. A chain whose two nodes are cut off on different sides goes on getting promises that break

- **State:** fixed
- **Found by:** an independent check of standbys, on real processes
- **How it showed:** One node was cut off from settlement, the other from the sequencers, and both from each other. The
  second sealed blocks without the legs, and they became final. Every broken promise was paid, but the audit found that
  senders got further promises after a miss.
- **Cause:** The leader takes a chain for healthy if one node acknowledges its legs and its blocks become final. It does not
  ask that these be the same node.
- **Fix:** Pings carry settlement's height. A node that lacks such a block for a second says that it is cut off, and the
  sequencers then judge the chain by its twin. Reaching the twin does not help, since twins pass on no legs. In three
  simulated splits of 25 s, the chain got 2 to 7 promises, the last after 1.7 s. Before, it got 57 to 95, up to the end.
  Since [bug 991](991-partition-between-twins-breaks-promises.md), the other node holds its blocks back for half of the
  grace period. So those promises break only in a longer split, and none is made after a miss.
- **Cost:** A field in each Ping. A chain whose one node is down stops as soon as the other is cut off.
- **Test:** `TestANodeThatIsCutOffFromSettlementKeepsNoChainOpenByItself`,
  `TestATwinSaysThatItIsCutOffOnlyWhileSettlementGoesOnWithoutIt`, `TestEveryReplicaTellsTheChainsSettlementsHeight`.
