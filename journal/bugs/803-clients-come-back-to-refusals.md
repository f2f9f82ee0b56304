# 803. Clients go back to a paused gateway at the one moment when it refuses everything

- **State:** fixed
- **Found by:** an independent check of the clients' failover, on real processes
- **How it showed:** A gateway was paused for 3 s, and its clients left. When it resumed, they got `overloaded` for 250 ms,
  although the other gateway was serving them well. Two pauses cost 87 refusals at about 900 requests a second.
- **Cause:** A client asks with `keelhaul_slots` whether it may go back. Those questions waited in the paused gateway's
  sockets, and were all answered as it resumed. But for 250 ms after a stall, a gateway takes every request for an old one.
- **Fix:** `keelhaul_slots` answers only once that time is over, which serves every kind of client.
- **Cost:** That method takes up to 0.5 s longer just after a stall.
- **Test:** `TestAClientThatComesBackAfterAStallIsNotRefused`.
