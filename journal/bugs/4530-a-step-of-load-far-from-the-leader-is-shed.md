# 4530. After a quiet time, a step of load far from the leader is refused in part

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With 100 ms between all nodes, a step from 20 requests a second to 5,000 of 8 KB had about 2,000 refusals. A ramp had none, and nor had
  the step at 60 ms. With requests of 60 KB, 965 were refused, and 5,013 by release 6.
- **Cause:** A quiet gateway's [grant](../grants.md) is 4,096 units, and grew only by half in each round trip. Its queue stood for too long meanwhile.
- **Fix:** While there is neither a flood nor a queue, a grant is at least what the gateway is offered in one distance.
- **Cost:** A flood that begins far from the leader puts more into its queue at first. A grant is still at most 8 MiB, which bounds the load of one distant gateway.
- **Test:** `TestAStepOfLoadFarFromTheLeaderIsNotShed`, which fails without the fix. The case was not run again on real nodes.
