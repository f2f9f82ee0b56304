# 4068. On a slow link, the stream of results never gives a result, nor an error

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 40 kB a second, both clients had none of 400 results after 45 s, and had opened 22 connections.
- **Cause:** A page is one message of up to 128 KiB, and the 2 s of silence ran until all of it had come. They also covered all
  the handshakes.
- **Fix:** In Go, each KiB and each step of connecting ends a silence. A browser's WebSocket shows neither, so the SDK doubles its
  allowance after each round in which a gateway was silent, up to 32 s, and shrinks it as messages come quickly.
- **Cost:** After all gateways have been silent for long, the SDK's stream may stay up to 32 s at one that accepts it and sends
  nothing.
- **Test:** `TestAStreamOfResultsGetsALargePageOverASlowAndDistantLink`, and `sdk/test/results.test.ts`.
