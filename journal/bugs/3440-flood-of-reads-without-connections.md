# 3440. A gateway without connections to a distant chain serves a tenth of its capacity in a flood of reads

- **State:** fixed
- **Found by:** the simulation of whole nodes, once it played floods of reads
- **How it showed:** With a round trip of 560 ms, a gateway relayed 400 reads a second. At three times that load it served 439 if it
  had its 256 connections already, and 23 to 108 if it had none. G16 asks for 80%. It was not tried on real processes, or at a
  shorter distance.
- **Cause:** `nodecall` makes 32 handshakes at a time, so the queue is 4 s long before the connections are there. A read then starts with
  1 s left, as [bug 1384](1384-reads-stay-down-after-an-outage.md) arranged. It spent most of that waiting for a connection, and was canceled
  under way, which closed that connection. And most dials were canceled with their reads, also with those that another connection had served.
- **Fix:** While dials queue, a call gives up once it has no connection and under one and a half round trips left. A dial then outlasts
  its call by two round trips. In 22 stories, 16 of them without connections, the gateway served at least 84% of its capacity. Giving up,
  with only those calls' dials going on, reached 52 to 67%.
- **Cost:** Each call between nodes that has a deadline gets one more context. The margin was thin: see bug 4905. It was not tried on real processes.
- **Test:** `TestAGatewayWithoutConnectionsServesMostOfItsCapacityInAFloodOfReads`
