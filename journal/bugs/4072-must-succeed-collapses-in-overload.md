# 4072. In overload, requests with `mustSucceed` were not shed, and almost none was served

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At three times the capacity of 170 a second, at most 1 a second was served, against G16.
- **Cause:** Every trial started at once, and waited at the chain until its time was nearly gone. A request needs up to six, so the
  engine was busy with first trials only.
- **Fix:** A gateway has 16 requests in their trials for each set of chains, and each keeps its place for all of them. The others
  take turns by client, and after 300 ms a client beyond its share gets `overloaded` at once. The case then served 98% of its
  capacity. See [one-record-for-each-request.md](../one-record-for-each-request.md).
- **Cost:** A burst waits for places, for at most 2 s.
- **Test:** `TestAFloodOfTrialsIsShedAndTheChainStaysBusy` and `TestTheTrialsOfASlowChainHoldUpNoOtherChainAndEndInTime`.
