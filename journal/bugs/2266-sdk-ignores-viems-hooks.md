# 2266. The SDK ignores the hooks of viem's transport

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With a token that `fetchFn` or `onFetchRequest` adds, viem passed a proxy, and the SDK got 401.
- **Cause:** It took only the URL and the headers from the transport.
- **Fix:** It takes all of `fetchOptions`, and calls through the transport if only that gets through. See
  [behind-proxies.md](../behind-proxies.md).
- **Test:** `TestEverythingWorksBehindProxies`.
