# 2422. A slow clock of the leader refuses every request with a shorter `expiresIn`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The leader's clock was 3 s slow for 8 s, and all other clocks were right. Of the clients' requests with an expiry
  0.3 to 2.3 s after the call, 55 got `expired`, and in the middle 4 s none was promised. Requests without an expiry were all promised.
  Every `expired` was true, so nothing was paid twice.
- **Cause:** A client adds the duration to `timeMs` of `keelhaul_slots`, which is the leader's clock. The result then
  [counts by the clocks of the gateway and of the chains too](../limits-by-any-clock.md), for which it has passed already.
- **Fix:** `timeMs` now adds the lag that both the gateway and most open chains find in the leader's clock. No client changes.
  We did not take the latest of all clocks, since one fast clock would then let a request be admitted late.
- **Cost:** If a gateway and most chains are all fast, a request that is sent again elsewhere can be admitted late by that much.
- **Test:** `TestNoSingleWrongClockMovesTheTimeThatClientsCountFrom` and `TestASlotTellsHowFarItsChainsClockIsAhead`. No real
  network with a wrong clock has been run since.
