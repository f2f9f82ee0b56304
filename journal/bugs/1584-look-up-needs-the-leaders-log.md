# 1584. A look-up is `unavailable` in a stall or in overload

- **State:** partly fixed
- **Found by:** a review of the documented limits
- **Kind:** missed answer
- **Known issue:** A look-up is `unavailable` in a stall or in overload (G54).
- **How it showed:** A hash that the record does not settle gets no answer while the leader's log takes no entries.
- **Cause:** A query through the log proves that the leader is current, and that no request with the transaction waits.
- **Fix:** The stage no longer rests on the gateway's clock; see bug 1141.
- **Still open:** An attempt let a heartbeat replace a query that took over 700 ms, and the look-up then gave null. It
  was dropped: the transaction may be in the very entries that stall, so that null would invite a second payment. A fix
  must also search the leader's uncommitted entries and its queues.
- **Test:** `TestAnUnknownHashIsRuledOutWhileTheLeadersLogStalls` is expected to fail.
