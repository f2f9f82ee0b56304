# 1180. A gateway that has just started refuses some requests

- **State:** fixed
- **Found by:** an independent check, in [an upgrade under load](../runs/check-of-changes.md)
- **How it showed:** In four restarts of a gateway, at 200 requests a second, seven requests got `unavailable` (G30). Each
  named a chain that had been added, or a penalty on a network that began before release 3. Nothing was lost.
- **Cause:** A gateway learns both from the leader, and served calls for the 50 to 200 ms before it had heard one.
- **Fix:** It holds its calls until then, for at most 1 s from its start.
- **Test:** `TestANewGatewayHoldsCallsUntilItIsReadyButOnlyBriefly`, and the rule for G30 in the schedule `changes`.
