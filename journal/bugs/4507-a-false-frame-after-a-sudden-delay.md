# 4507. A false frame, just as the sequencers' links turn slow, holds receipts up for over 3 s

- **State:** fixed
- **Found by:** the simulation (bug 4552), and then an independent check, which forced the frame
- **How it showed:** With round trips that rose to 640 ms, receipts stopped for 3.9 s, and at 900 ms for 5.9 s. Without the frame it was 2.0 and 2.8 s.
- **Cause:** The leader knew within milliseconds that the frame was false. But it dropped the frame only after its commit, a second placing and a permit.
- **Fix:** It proposes the drop as soon as a check fails. The requests that are sent again may follow an entry that places no request anew. The gaps are now 2.0 and 2.8 s with the frame too.
- **Cost:** Honest frames that were in flight before the false one are sent again too. A gateway can cause that once.
- **Test:** `TestASuddenDelayWithAFalseFrameHoldsRequestsUpForAtMostThreeSeconds`, which fails without the fix.
