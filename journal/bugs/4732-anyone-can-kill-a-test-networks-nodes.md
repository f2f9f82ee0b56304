# 4732. Anyone who reaches a test network can kill its nodes

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** On separate machines, `POST /fault` took `kill` and `powerCut` from anybody, on every interface.
- **Cause:** The endpoint had no secret.
- **Fix:** Once a test network has a node beyond loopback, its `network.toml` has a random `fault_key`, which `/fault` demands. `keelhaul bench` reads it there.
- **Cost:** A script that posts faults to another machine must add the key. Profiles stay open, and so do the faults of test networks that were made earlier.
- **Test:** `TestAFaultNeedsTheNetworksKey` and `TestATestNetworkBeyondLoopbackHasAKeyForFaults` fail without the fix.
