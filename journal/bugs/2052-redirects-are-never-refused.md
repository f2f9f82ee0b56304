# 2052. `POST /chain/.` was never refused beyond the address's rate

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A gateway redirected every such request, with no 429.
- **Cause:** The guard took dots for a chain's name, and left the charge to a JSON-RPC server that the request never
  reached. So it did with an escaped slash.
- **Fix:** Those paths are charged before they are routed.
- **Cost:** A request that escapes a letter of its chain's name costs 20 units more.
- **Test:** Four more paths in `internal/platform/ratelimit/guard_test.go`, which fail without the fix.
