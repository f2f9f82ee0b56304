# 4730. Nodes listen on every interface

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** A node whose `network.toml` named a private address answered on all others of its host too.
- **Cause:** Any address but a loopback one was bound as the wildcard, since the name by which others reach a machine need not be its own.
- **Fix:** A node binds those addresses of its host that the machine has. If it has none beyond loopback, the node does not start, and names `--listen`. That is a flag and a variable, since it belongs to
  a host, and since release 6 refuses a `network.toml` with a new setting. A successor, or a network from before release 7, falls back to all interfaces, so that no upgrade or recovery stops.
- **Cost:** Where clients of an existing network use another address of a host than the file names, the upgrade needs `KEELHAUL_LISTEN`. The changelog has that step.
- **Test:** `TestANodeListensOnlyOnTheAddressInItsFile` and `TestOnlyAnOlderNetworkListensEverywhereForAnAddressThatItsHostLacks` fail without the fix.
