# 2700. Tests gave other processes ports that anyone could take

- **State:** fixed
- **Found by:** `make test`
- **How it showed:** nginx could not listen, and all of `TestEverythingWorksBehindProxies` failed.
- **Cause:** Five places in the tests let the kernel choose a port, closed it, and passed its number to a program. The kernel gives the same
  ports to outgoing connections, of which the other tests make thousands. nginx also listened on another address than the one that was tried.
- **Fix:** All five take their ports from the reserved ranges, as the networks do (`harness.FirstPort`).
- **Test:** `TestEverythingWorksBehindProxies`.
