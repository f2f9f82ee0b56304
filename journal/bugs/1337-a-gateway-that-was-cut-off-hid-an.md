# 1337. A gateway that was cut off hid an added chain from clients

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Clients denied the chain, and called its true receipts invalid.
- **Cause:** `keelhaul_network` listed the chains that the gateway had last heard of from the sequencers.
- **Fix:** A gateway that has heard no leader for 500 ms asks settlement, and describes its list without adopting it.
  That mends older clients too.
- **Cost:** `keelhaul_network` can take 500 ms longer while neither the leader nor settlement answers.
- **Test:** `TestAGatewayThatHearsNoLeaderDescribesTheChainsOfTheRecord`
