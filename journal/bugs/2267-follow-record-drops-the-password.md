# 2267. `follow record` drops the password of its URL

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** Its oracle would get 401 from a proxy, after the genesis had been fetched through that.
- **Cause:** Only the host, the path and the API key went into the oracle's configuration.
- **Fix:** The login and the whole query go there too.
- **Test:** `TestEverythingWorksBehindProxies`.
