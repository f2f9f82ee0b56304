# 3360. In a slow moment, clients go back to a gateway that is still distant

- **State:** fixed
- **Found by:** a benchmark
- **How it showed:** On a crowded machine, a gateway that was 80 ms from the leader lost all its clients within two seconds, and then served a few again.
- **Cause:** A client went back whenever it would not have left just then. It leaves only for a gateway that is three times as near to the leader,
  and 40 ms of delay at the leader, which both gateways have, undid that. So did one slow probe of the gateway in use.
- **Fix:** A client stays away while its own gateway is at least 2.5 ms further from the leader, and the other way an eighth quicker. The quicker of
  two probes counts. Both clients have the rule.
- **Cost:** A client whose first gateway is a little slower for it than another does not return after that gateway's restart.
- **Test:** `TestABusyLeaderSendsNoClientBackToADistantGateway`, which fails without the fix, and the shared cases in `limps.json`.
