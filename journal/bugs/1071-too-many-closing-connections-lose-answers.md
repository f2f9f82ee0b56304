# 1071. Calls lose their answers when too many busy connections are closing

- **State:** fixed
- **Found by:** [an independent check](../runs/check-of-sharing-and-crowds.md)
- **How it showed:** While the sequencers' disks stalled for a second, a gateway with room for 200 connections got 100 new
  active clients a second. 854 requests were promised, and their connections reset with no answer. With room for 1,000, one
  address made 300 HTTP calls during a stall, and 137 were reset.
- **Cause:** When every connection is busy, a new one still replaces a busy one. A gateway keeps only a sixteenth of
  `connections` for their answers, and `address_connections` for one address. Beyond that it closes one at once.
- **Fix:** A connection that may owe an answer loses its slot only if it can be kept for that answer. Otherwise an idle one
  goes, or the new connection is closed unread. An answer counts as owed for a second after it was written, since a reset
  drops what is still on its way. The victim is told to start no more calls before the last check, so none slips in between.
- **Cost:** Clients that keep all connections busy can hold each closing one for 10 s. At the default limits that takes 360
  addresses, and leaves 225 new connections a second for everybody.
- **Test:** `TestCallsKeepTheirAnswersHoweverManyConnectionsMustMakeRoom`, `TestAnIdleConnectionMakesRoomWhileNoBusyOneCan`
