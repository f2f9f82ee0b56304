# 807. A chain whose two nodes are cut off on different sides goes on getting promises that break

- **State:** open
- **Found by:** an independent check of standbys, on real processes
- **How it showed:** One node was cut off from settlement, the other from the sequencers, and both from each other. The
  second sealed blocks without the legs, and they became final. Every broken promise was paid, but the audit found that
  senders got further promises after a miss.
- **Cause:** The leader takes a chain for healthy if one node acknowledges its legs and its blocks become final. It does not
  ask that these be the same node.
- **Fix:** None yet. A node that reaches neither settlement nor its twin should not count.
- **Cost:** none
- **Test:** none
- **Known issue:** If one node of a chain reaches only the sequencers and the other only settlement, that chain's promises
  break, up to its budget, and their senders are stopped late.
