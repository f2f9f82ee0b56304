# 2821. A gateway that has just started or paused tells clients that the leader is 0 ms away

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** Only in the test. For 1.2 s a distant gateway seemed the nearest, so clients could leave a better one for it, or go back
  to it too soon.
- **Cause:** The leader forgets a gateway after 200 ms of silence, and a floor is zero until it has four samples.
- **Fix:** Until then the leader names the plain round trip. Before the gateway's first answer it names 0, and the gateway tells clients nothing.
- **Test:** `TestADistantGatewayDoesNotSeemNearAfterItsStartOrAPause`, which fails without the fix, and
  `TestAGatewayTellsNoRoundTripBeforeTheLeaderHasMeasuredOne`.
