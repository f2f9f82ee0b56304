# 2263. The Go client fails under a proxy's path prefix

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** `--url http://PROXY/seq/` got "this is JSON-RPC; POST a call".
- **Cause:** The client dropped the last slash, and followed nginx's redirect with a GET.
- **Fix:** The URL is used as it is given. Both clients repeat a call after a redirect that only adds that slash.
- **Test:** `TestOnlyARedirectThatAddsASlashRepeatsACall` and `TestEverythingWorksBehindProxies`.
