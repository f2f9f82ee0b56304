# 1358. `status` was green while links that a failover needs were cut

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the followers or a standby cut off, `status` exited 0, and one death then stopped service.
- **Cause:** It knew only the links within a log, and those from gateways to HTTP ports.
- **Fix:** Each node lists as `unlinked` the peers that it has dialled in vain for 2 s. `status` names every such pair that
  runs.
- **Test:** `TestStatusNamesTheLinksThatOnlyAFailoverNeeds`
