# 2161. Slow chains got expired requests executed

- **State:** partly fixed
- **Found by:** an independent check
- **Kind:** wrong answer
- **Known issue:** A leader whose clock is slow admits a request up to one slot after its expiry. Chains that are over
  an hour slow let it admit any (G29).
- **How it showed:** With the chains' clock 9 s slow, requests were admitted up to 6 s after their expiry by the
  leader's own clock (A12, G29).
- **Cause:** The book capped its time by the chains' clocks, so that a fast leader could not make later requests expire
  for good. It also admitted by that capped time.
- **Fix:** A request that has expired only by the leader's clock gets `unavailable`. This begins at `finish-upgrade`.
  Two cases remain. A leader that is over an hour ahead of all chains is taken to be the wrong one. A slow leader admits
  by its own clock, which `keelhaul_slots` shows, up to a slot after the chains' clocks have passed the expiry.
- **Cost:** A leader that is fast refuses requests whose expiry comes from a right clock. Both clients go by the
  leader's.
- **Test:** `TestExpiredIsFinalWhateverALaterLeadersClockShows`, whose new case failed before the fix.
  `TestASlowLeaderAdmitsNothingThatHasExpiredByTheChainsClocks` is expected to fail.
