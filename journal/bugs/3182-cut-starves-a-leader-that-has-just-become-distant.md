# 3182. A cut of the budget starves a leader whose round trip has just grown to 300 ms

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 25,000 requests a second, 1,795, 244, 2,408 and 5,406 were served in the four seconds after the first.
- **Cause:** A cut begins at 30 ms of work, or at two of the *earlier* round trips. That was 339 units, where a whole budget had 4,096. It
  is then eased by an eighth at each review, and with so few frames there is only one review in each round trip.
  A second cause made it come back every five seconds: a whole budget was 300 ms of work, so behind a longer round trip it held the rate
  down, followed it down, and was cut again.
- **Fix:** When a cut has settled, after 0.7 s, its least round trip is taken for distance. If the cut is too deep, it gets at once what its
  earlier rate needs over that distance. A whole budget is at least one and a half distances of work. The journal has
  [the figures](../one-rate-for-all-gateways.md#a-round-trip-that-has-just-grown).
- **Cost:** None that we measured. About half of the load is still refused for the first three seconds. This was shown in the gateway's model only.
- **Test:** `TestACutLeavesEnoughForARoundTripThatHasJustGrown`, which fails without either part of the fix.
- **Since then:** [The leader's grants](../grants.md) have replaced the cuts and this fix. The test is unchanged.
