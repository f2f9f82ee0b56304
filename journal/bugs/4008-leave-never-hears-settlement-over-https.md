# 4008. On a network with `--https`, `keelhaul leave` never hears settlement

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It took a disk that lacked final blocks. After the fix of bug 3242 it refused every disk.
- **Cause:** The command loaded the configuration without trusting `gateways.crt`.
- **Fix:** It loads the network as the other commands do.
- **Cost:** None.
- **Test:** `TestAChainLeavesWithExactlyItsFinalBlocks`.
