# 1404. An idle WebSocket kept half a MiB of parsed headers

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** 4,800 connections with 3,800 short headers each grew a gateway by 2.4 GiB.
- **Cause:** Only the text of the headers was bounded, and their map is 30 times as large.
- **Fix:** A request with over 100 names of headers and trailers gets 431, on every port.
- **Cost:** None.
- **Test:** `TestARequestWithTooManyHeadersIsRefused`.
