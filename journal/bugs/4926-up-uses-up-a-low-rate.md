# 4926. `keelhaul up` never gets ready with a low `address_rate`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With a rate of 60 or 130, it waited in vain for a gateway.
- **Cause:** It asked `/readyz` 20 times a second, at 20 units each, which left nothing for `keelhaul_slots`.
- **Fix:** Its pause grows so that it takes under half of the rate.
- **Cost:** At a rate of 500, it notices up to 150 ms later that the network serves.
- **Test:** `TestALocalNetworkStartsWithinALowRate`
