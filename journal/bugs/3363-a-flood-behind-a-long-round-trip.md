# 3363. Behind a long round trip that is new to the gateways, a flood is served under 80% of the capacity

- **State:** open
- **Found by:** the gateway's model
- **Kind:** slow or stopped
- **Known issue:** If a receipt takes 80 ms or more in a flood, and the gateways have not seen that in calm, only 70 to 80% of the capacity may be served (G16).
- **How it showed:** With a capacity of 60,000 a second, 45,000 to 50,000 were served at 80 ms, and 43,000 to 52,000 at 160 ms. Gateways that had
  started in the flood served 21,000 of 30,000 at 160 ms.
- **Cause:** Over a round trip of 50 ms, a cut may cost a fifth of the capacity. It swings about that limit, and a new gateway also underrates the capacity.
- **Fix:** None. A limit of a tenth served 82 to 90%, and one of 15% about 80%. With either, waits at 150 ms were still 197 ms two seconds after
  a slow spell, which `TestAllIsNormalTwoSecondsAfterAnyTrouble` does not allow.
- **Test:** `TestAFloodBehindANewDistanceIsServedMostOfTheCapacity` is expected to fail.
