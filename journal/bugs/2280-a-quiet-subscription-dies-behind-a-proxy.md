# 2280. A quiet subscription was cut behind a proxy

- **State:** fixed
- **Found by:** an independent check of other systems' bug reports
- **How it showed:** Behind a proxy that closes a connection after 60 s of silence, as nginx does, a subscription to the logs
  of a quiet contract ended with the code 1006.
- **Cause:** The server pinged only to measure late input.
- **Fix:** It pings every WebSocket every 25 s. One pong for each such ping is free. Other pongs cost 20 units, so 10,000
  idle sockets behind one address would otherwise have paid 8,000 units a second, and none would have looked idle.
- **Cost:** A timer for each WebSocket.
- **Test:** `TestAQuietSocketIsPingedAndItsPongsAreFree`.
