# 1398. While geth worked on one slow read, the chain's node answered nobody

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** `eth_gasPrice` took 718 ms beside one slow `eth_call`.
- **Cause:** The read kept its turn on the public port while it waited for geth.
- **Fix:** It gives the turn up, at the one place through which all reads reach geth.
- **Cost:** None.
- **Test:** `TestOtherClientsGetTurnsWhileGethWorksOnARead`.
