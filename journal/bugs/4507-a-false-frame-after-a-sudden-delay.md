# 4507. A false frame, just as the sequencers' links turn slow, holds receipts up for over 3 s

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** If a compromised gateway sends a false frame just as the sequencers' round trips rise to 640 ms, receipts stop for up to 4 s, and at 900 ms for 6 s (G17).
- **Found by:** the simulation (bug 4552), and then an independent check, which forced the frame
- **How it showed:** All 60 times of starting missed the limit. Without the frame, the longest gap was 2.0 s. It was the same before the work on speed.
- **Cause:** Dropping the frame takes two more round trips.
- **Fix:** None was tried.
- **Test:** `TestASuddenDelayWithAFalseFrameHoldsRequestsUpForAtMostThreeSeconds` is expected to fail.
