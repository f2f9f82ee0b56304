# 4530. After a quiet time, a step of load far from the leader is refused in part

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** If a receipt takes 200 ms, a sudden load of large requests after a quiet time is refused in part for 2 s, below the capacity (G16).
- **Found by:** an independent check
- **How it showed:** With 100 ms between all nodes, a step from 20 requests a second to 5,000 of 8 KB had about 2,000 refusals. A ramp had none, and nor had
  the step at 60 ms. With requests of 60 KB, 965 were refused, and 5,013 by release 6.
- **Cause:** By reading: a quiet gateway's [grant](../grants.md) is 4,096 units, and grows only by half in each round trip. Its queue stands for too long meanwhile.
- **Fix:** None was tried. A grant could grow faster while its gateway is held back and the leader has no queue.
- **Test:** `TestAStepOfLoadFarFromTheLeaderIsNotShed` is expected to fail. Its model needs a round trip of 260 ms for that, and not 210.
