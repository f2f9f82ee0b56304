# 2560. A sudden long delay between the sequencers can hold requests up for over 3 s

- **State:** fixed
- **Found by:** the simulation of the cores, after a change had moved its story by some milliseconds
- **How it showed:** `TestASuddenDelayOnAllLinksHoldsRequestsUpForAtMostThreeSeconds` plays one moment. Of 60 moments, 7 ms apart, about half
  leave a gap of 3.03 to 3.23 s, and one with a false frame 5.7 s. At `57d12d85` it was half too.
- **Cause:** The first commit was late, and the leader placed its entries anew at once. The measured round trip rises gradually, and
  had reached only half of the true one. So the new entry's margin was too small, and it was late too if a cut-off fell into its commit.
- **Fix:** The leader waits until the measured round trip has settled, which takes at most a quarter of one. The gap is now 2.0 s.
- **Cost:** none
- **Test:** `TestASuddenDelayHoldsRequestsUpForAtMostThreeSecondsWheneverItBegins`, which now covers a whole slot.
