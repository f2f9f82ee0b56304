# 3440. A gateway without connections to a distant chain serves a tenth of its capacity in a flood of reads

- **State:** open
- **Found by:** the simulation of whole nodes, once it played floods of reads
- **Kind:** slow or stopped
- **Known issue:** If a flood of reads begins while a gateway has few connections to a distant chain, few are served until it ends.
- **How it showed:** With a round trip of 560 ms, a gateway relayed 400 reads a second. At three times that load it served 439 if it
  had its 256 connections already, and 23 to 108 if it had none. G16 asks for 80%. It was not tried on real processes, or at a
  shorter distance.
- **Cause:** By reading; it was not traced. `nodecall` makes 32 handshakes at a time, so the queue is 4 s long before the connections are there. A read then
  starts with 1 s left, as [bug 1384](1384-reads-stay-down-after-an-outage.md) arranged, and spends most of that waiting for a connection.
  It is canceled under way, which closes that connection.
- **Fix:** None. A read could give up its wait for a connection as it gives up its wait for a turn, or leave its connection open.
- **Test:** `TestAGatewayWithoutConnectionsServesMostOfItsCapacityInAFloodOfReads` is expected to fail.
- **What remains:** All of it. Requests for promises take another path.
