# 2265. The SDK reaches no gateway whose URL has a password

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** viem's own calls succeeded, and the SDK said that the gateway does not answer.
- **Cause:** `fetch` refuses such a URL.
- **Fix:** The login goes into a header, also on a WebSocket. An error names a proxy's status.
- **Test:** `TestEverythingWorksBehindProxies`.
