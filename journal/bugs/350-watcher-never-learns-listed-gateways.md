# 350. A client that only watches never learns the listed gateways

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `list_gateways`, a stream of the SDK, or of Go's `NewRecord`, hung for as long as its one
  gateway was paused. A client from `Dial` failed over, but only to the gateways that were listed when it dialed.
- **Cause:** The list came only with the network, which a client fetches only in order to check a receipt.
- **Fix:** While a client reads verdicts or a stream, it asks its nodes for the list every 10 s, in the background.
- **Cost:** One more call every 10 s. Settlement members refuse it, so a client of members makes it to each of them.
- **Test:** `TestAReaderOfTheRecordTurnsToAListedGateway` and its counterpart in the SDK, which fail without the fix.
