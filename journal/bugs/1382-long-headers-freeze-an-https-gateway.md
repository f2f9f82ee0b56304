# 1382. Each request with oversized headers froze an HTTPS gateway for half a second

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** Beside four such requests a second, another client's read took 900 ms.
- **Cause:** net/http sleeps for 500 ms after its 431, and the handshake's task held a turn meanwhile.
- **Fix:** That of [1381](1381-options-hangs-an-https-gateway.md). The read now takes 13 ms.
- **Cost:** None.
- **Test:** `TestWhatNetHTTPAnswersItselfHoldsNoTurnOfAnHTTPSPort`.
