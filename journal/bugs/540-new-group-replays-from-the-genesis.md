# 540. A member of a new Raft group that loses its checkpoint replays its log from the genesis

- **State:** fixed
- **Found by:** the simulation, before any release had the fault
- **How it showed:** After `keelhaul recover`, one bad bit in a member's checkpoint stopped it at every start, with
  "block 19 repeats sequence number 1".
- **Cause:** The new log began at index 1, as a log does that follows from the genesis. So the loss went unnoticed.
- **Fix:** It begins at index 2. Without its checkpoint it continues nothing, and the member fetches a peer's.
- **Cost:** none
- **Test:** `TestAFoundedLogReportsTheLossOfItsEntryOrItsCheckpoint`.
