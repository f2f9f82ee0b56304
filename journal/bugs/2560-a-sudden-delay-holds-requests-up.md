# 2560. A sudden long delay between the sequencers can hold requests up for over 3 s

- **State:** open
- **Found by:** the simulation of the cores, after a change had moved its story by some milliseconds
- **Kind:** slow or stopped
- **Known issue:** If all links between the sequencers suddenly take 320 ms each way, the next receipt can take 3.2 s.
- **How it showed:** `TestASuddenDelayOnAllLinksHoldsRequestsUpForAtMostThreeSeconds` plays one moment. Of 60 moments, 7 ms apart, about half
  leave a gap of 3.03 to 3.23 s, and one with a false frame 5.7 s. At `57d12d85` it was half too.
- **Cause:** Not traced. The gap falls by 7 ms from one such moment to the next, so it ends at a fixed time, perhaps a block's.
- **Fix:** None yet.
- **Cost:** none
- **Test:** `TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins` is expected to fail.
