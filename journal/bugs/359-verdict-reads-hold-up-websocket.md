# 359. Reads of verdicts that wait hold up everything else on a WebSocket

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With settlement and the oracles paused, a request for a promise behind 1,000 calls of
  `keelhaul_getVerdict` was answered only when the pause ended, after 8 s.
- **Cause:** Bug 206 by another path. All methods of a connection shared 128 places, and while none was free, the
  connection was not read.
- **Fix:** Each method has 128 places of its own. Further calls wait in a queue, and the connection is read on. As
  before, reading stops at 16,000 calls whose answers are not written.
- **Cost:** A connection may have more calls under way, and their memory is charged to its client. A lookup by hash
  waits if 128 others on its connection wait for their block, where 384 could before.
- **Test:** `TestCallsThatWaitHoldUpNoOtherMethod`, which fails without the fix.
