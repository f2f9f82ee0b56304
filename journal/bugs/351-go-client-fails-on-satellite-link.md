# 351. On a satellite link, the Go client and the commands reach no gateway

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With TLS and a round trip of 700 ms, `Dial` and `keelhaul send` always ended in `unavailable`.
  Without TLS, they did so at 1,100 ms. The SDK got through, after some attempts.
- **Cause:** The 2 s for which a node may be silent included the round trips of TCP and TLS. The attempt's connection
  was then closed, so the next attempt began from nothing.
- **Fix:** The 2 s start again when TCP has connected, and when the connection is ready for the call.
- **Cost:** A node that connects slowly and is then silent is left later. The SDK cannot see a connection's progress, so
  over such a link its first call still loses attempts.
- **Test:** `TestConnectingOverADistantLinkIsNotTakenForSilence`, which fails without the fix.
