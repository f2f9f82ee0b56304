# 3363. Behind a long round trip that is new to the gateways, a flood is served under 80% of the capacity

- **State:** fixed
- **Found by:** the gateway's model
- **How it showed:** With a capacity of 60,000 a second, 45,000 to 50,000 were served at 80 ms, and 43,000 to 52,000 at 160 ms. Gateways that had
  started in the flood served 21,000 of 30,000 at 160 ms.
- **Cause:** Over a round trip of 50 ms, a cut may cost a fifth of the capacity. It swings about that limit, and a new gateway also underrates the capacity.
- **Fix:** [The leader grants](../grants.md) each gateway its share of the rate over one and a half distances, which it measures in the flood.
- **Cost:** A light client waits half a distance more than it would with no queue.
- **Test:** `TestAFloodBehindANewDistanceIsServedMostOfTheCapacity`, which failed before, and now asks for 90%.
