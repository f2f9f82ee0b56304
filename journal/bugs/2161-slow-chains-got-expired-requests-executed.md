# 2161. Slow chains got expired requests executed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With the chains' clock 9 s slow, requests were admitted up to 6 s after their expiry by the
  leader's own clock (A12, G29).
- **Cause:** The book capped its time by the chains' clocks, so that a fast leader could not make later requests expire
  for good. It also admitted by that capped time.
- **Fix:** A request gets `unavailable` once the leader's clock, its gateway's or that of one of its chains has passed its
  expiry, also while it waits. Release 5 read only the leader's, and not if that was an hour ahead. See [limits-by-any-clock.md](../limits-by-any-clock.md).
- **Cost:** One fast clock refuses requests whose expiry is right, but never for good. A few bytes in the log while clocks differ.
- **Test:** `TestAnyClockRefusesAnExpiredRequestButNotForGood`, `TestARequestExpiresByItsGatewaysClockWhileItWaits`,
  `TestASlowLeaderAdmitsNothingThatHasExpiredByTheChainsClocks` and `TestExpiredIsFinalWhateverALaterLeadersClockShows`.
