# 322. `status` misses a gateway whose new `https = true` has no certificate

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, the gateway reported no problem, although it could not have started again.
- **Cause:** It checked its certificates by the settings with which it had started.
- **Fix:** It checks them by the present `network.toml`.
- **Cost:** none
- **Test:** `TestTheStatusSaysThatHTTPSWithoutACertificateWouldStopARestart`, which fails without the fix.
