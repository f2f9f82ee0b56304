# 2268. The dashboard is not found under a proxy's prefix

- **State:** fixed
- **Found by:** a test
- **How it showed:** `/PREFIX/dashboard` got 404.
- **Cause:** net/http's redirect to `/dashboard/` is absolute.
- **Fix:** The redirect is relative. The page also leaves the login out of the URLs that it fetches.
- **Test:** `TestEverythingWorksBehindProxies`.
