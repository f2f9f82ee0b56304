# 1584. A look-up is `unavailable` in a stall or in overload

- **State:** partly fixed
- **Found by:** a review of the documented limits
- **How it showed:** A hash that the record does not settle gets no answer while the leader's log takes no entries.
- **Cause:** A query through the log proves that the leader is current, and that no request with the transaction waits.
- **Fix:** The stage no longer rests on the gateway's clock; see bug 1141.
- **Still open:** A round of heartbeats could replace the query. That has not been tried.
- **Test:** `TestAnUnknownHashIsRuledOutWhileTheLeadersLogStalls` is expected to fail.
