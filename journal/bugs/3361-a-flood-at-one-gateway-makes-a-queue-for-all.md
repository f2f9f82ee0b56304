# 3361. A flood at one gateway makes a long queue for a busy other

- **State:** fixed
- **Found by:** the gateway's model
- **How it showed:** One gateway had 38,000 of a leader's 60,000 requests a second, and the other a flood. Clients of both waited 400 ms, and the
  first refused some of its own. In an even overload of a sixth, the wait crept from 35 to 400 ms in 20 s (G16).
- **Cause:** A gateway eases its cut while it has under 85% of an equal share. Beside one that is not cut, that gains nothing until the leader's
  queue has used up the other's whole budget.
- **Fix:** Once the round trip is 50 ms longer than two usual ones, half of an equal share must do.
- **Cost:** Behind such a queue, gateways may share the leader less evenly: 8,000 and 21,000 a second in one case.
- **Test:** `TestAFloodAtOneGatewayMakesNoLongQueueForABusyOther`, which fails without the fix.
