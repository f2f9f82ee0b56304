# 2422. A slow clock of the leader refuses every request with a shorter `expiresIn`

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** While the leading sequencer's clock is slow, a request whose `expiresIn` is shorter than that error gets `expired`.
- **No test:** It needs a wrong clock on one real process, and the simulation has no real clients.
- **Found by:** an independent check
- **How it showed:** The leader's clock was 3 s slow for 8 s, and all other clocks were right. Of the clients' requests with an expiry
  0.3 to 2.3 s after the call, 55 got `expired`, and in the middle 4 s none was promised. Requests without an expiry were all promised.
  Every `expired` was true, so nothing was paid twice.
- **Cause:** A client adds the duration to `timeMs` of `keelhaul_slots`, which is the leader's clock. The result then
  [counts by the clocks of the gateway and of the chains too](../limits-by-any-clock.md), for which it has passed already.
- **Possible fix:** Let `keelhaul_slots` also tell the latest of those clocks for each chain, and let the clients count from the
  latest one among the request's chains. That may admit a request late by as much as a fast clock is corrected meanwhile.
