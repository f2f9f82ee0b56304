# 4106. Clients do not spread over the healthy gateways

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** All clients of a gateway that fails or limps go to the same other one, which may then refuse some of their requests (G16).
- **Found by:** an independent check on separate machines
- **How it showed:** Three healthy gateways ended up with 1,337, 671 and 5 connections.
- **Cause:** A client that leaves a gateway takes the next in its list, or the first to answer a probe.
- **Fix:** None was tried.
- **Test:** `TestTheClientsOfAFailedEndpointSpreadOverTheOthers` is expected to fail.
