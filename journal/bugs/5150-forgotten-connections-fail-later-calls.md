# 5150. Connections that a node had forgotten failed calls long after its restart

- **State:** fixed
- **Found by:** fresh seed 1852826393146 of the simulation of whole nodes
- **How it showed:** After a flood of reads, a chain's host lost power and was back at once. Up to 11 s later, six reads at a gateway got `unavailable` (G28).
- **Cause:** A node keeps up to 256 connections to another. A host that has lost power resets each only when it is next used, and a call gave up after nine of them.
- **Fix:** When a connection that was kept is cut, the caller closes its other idle connections to that node. This is in `nodecall.Probe`, which all calls between nodes use.
  The cut of a new connection closes none, since a crowded port evicts those. net/http can repeat such calls by itself, but tries the dead connections one by one, at a round trip each.
- **Cost:** After such a cut, the next calls make new handshakes.
- **Test:** `TestACallGetsPastAllConnectionsThatANodeHasForgotten` fails without the fix. The seed passes with it.
