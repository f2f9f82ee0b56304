# 2262. An error quotes the password of a URL

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Behind a proxy that answered 502, `keelhaul send` printed `http://desk:PASSWORD@…`.
- **Cause:** Only the query was removed, and not in every place.
- **Fix:** Errors show only a URL's origin, and nothing of one that cannot be parsed. See
  [behind-proxies.md](../behind-proxies.md).
- **Test:** `TestNoErrorQuotesASecretOfItsURL` and `TestEverythingWorksBehindProxies`.
