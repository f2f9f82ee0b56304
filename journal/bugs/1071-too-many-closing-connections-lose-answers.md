# 1071. Calls lose their answers when too many busy connections are closing

- **State:** open
- **Found by:** [an independent check](../runs/check-of-sharing-and-crowds.md)
- **How it showed:** While the sequencers' disks stalled for a second, a gateway with room for 200 connections got 100 new
  active clients a second. 854 requests were promised, and their connections reset with no answer. With room for 1,000, one
  address made 300 HTTP calls during a stall, and 137 were reset.
- **Cause:** When every connection is busy, a new one still replaces a busy one. A gateway keeps only a sixteenth of
  `connections` for their answers, and `address_connections` for one address. Beyond that it closes one at once.
- **Not tried:** Turning the new connection away instead. Clients that keep calls under way could then shut all others out.
- **Test:** `TestCallsKeepTheirAnswersHoweverManyConnectionsMustMakeRoom` is expected to fail.
- **Known issue:** Calls that have started lose their answers if the busy connections exceed a gateway's limit by a
  sixteenth, or an address's limit twofold. A repeat gets the same promise.
