# 4106. Clients do not spread over the healthy gateways

- **State:** fixed
- **Found by:** an independent check on separate machines
- **How it showed:** Three healthy gateways ended up with 1,337, 671 and 5 connections. In a model, 150 clients with the same list all
  began at its first gateway, all failed over to its second, and all stayed at one that said `overloaded`.
- **Cause:** A client that left a gateway took the next in its list, or the first to answer a probe. Each failure doubled its wait
  before going back, up to between 5 and 10 minutes.
- **Fix:** Each client has [its own order and its own times](../spreading-clients.md), in Go, in the SDK and in the load generator.
- **Cost:** A client may settle at any given gateway that is within an eighth and 1.5 ms of its first, which takes five small calls.
  It leaves a limping gateway up to 1 s later. It tries a flapping one again after at most a minute.
  A Node.js program that runs for over half a second may probe a silent gateway that it never used before, and so meet bug 1924.
- **Test:** `TestTheClientsOfAFailedEndpointSpreadOverTheOthers`, `TestTheConnectionsOfAFailedGatewaySpreadOverTheOthers`, and the
  models in client/crowd_test.go and sdk/test/crowd.test.ts.
