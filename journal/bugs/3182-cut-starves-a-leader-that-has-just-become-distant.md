# 3182. A cut of the budget starves a leader whose round trip has just grown to 300 ms

- **State:** open
- **Found by:** an independent check
- **Kind:** slow or stopped
- **Known issue:** If all nodes suddenly become 150 ms apart under load, most requests are refused as `overloaded` for five seconds or
  more, although the network could serve about half of them (G16).
- **How it showed:** At 25,000 requests a second, 1,795, 244, 2,408 and 5,406 were served in the four seconds after the first.
- **Cause:** A cut begins at 30 ms of work, or at two of the *earlier* round trips. That was 339 units, where a whole budget had 4,096. It
  is then eased by an eighth at each review, and with so few frames there is only one review in each round trip.
- **Test:** `TestACutLeavesEnoughForARoundTripThatHasJustGrown`.
