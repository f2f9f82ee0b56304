# 498. A public network gives every new key 1,000 ether

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** A fresh key sent 999 ether on a network from `keelhaul init`, so fees deterred nobody.
- **Cause:** The genesis had one balance for all addresses, and `init` kept that of test networks.
- **Fix:** Only test networks fund every address. `--alloc` funds single ones, and `status` reports a network that funds
  none.
- **Cost:** A network that already runs keeps its genesis.
- **Test:** `TestOnlyAllocatedAddressesStartWithEther`, `TestOnlyANetworkForTestsFundsEveryAddress`
