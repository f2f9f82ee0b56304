# 2264. The Go client ignores `HTTP_PROXY`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `keelhaul send` dialled directly, and got `unavailable`.
- **Cause:** Its transports named no proxy.
- **Fix:** Calls and WebSockets use the environment's proxy, except to the addresses in a process's own `network.toml`.
- **Test:** `TestEverythingWorksBehindProxies`.
