# 4501. Without a leader, `keelhaul_slots` forgot how far the last one had closed

- **State:** fixed
- **Found by:** a seed of the whole simulation, with slow disks and a hand-over
- **How it showed:** `keelhaul_slots` gave a `closedUntilMs` that was half a second too early. A request with `maxBlocksAhead`, sent at that
  moment to the same gateway, got a block that was two later than that answer allowed.
- **Cause:** Slow disks had moved the cut-off by 510 ms. During the hand-over the gateway still counted a request's blocks from the last
  heartbeat, but answered `keelhaul_slots` from its clock and the usual cut-off. We had first guessed that the judge lacked an excuse
  for slow disks. A trace of both values showed otherwise, and the judge is unchanged.
- **Fix:** That answer is no earlier than the last heartbeat's. It costs nothing.
- **Test:** `TestBlocksThatTheLastLeaderHasClosedStayClosedWithoutALeader`
