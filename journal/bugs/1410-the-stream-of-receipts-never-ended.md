# 1410. The stream of receipts never ended

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With a revoked key or another network at the URLs, it yielded nothing and threw nothing.
- **Cause:** The SDK took a refused handshake for an outage. Both clients quoted "another network" inside `unavailable`,
  where nothing could find it.
- **Fix:** The error keeps that cause. Streams check the network while idle, and so does a payout before it is signed.
  The SDK asks over HTTP why its sockets fail, and gives up if none has ever opened after 10 s of answers.
- **Cost:** One `keelhaul_network` every 10 s for an idle stream. The end takes up to 20 s.
- **Test:** `TestAStreamOfReceiptsEndsInAnotherNetwork`, `sdk/test/sequenced.test.ts`
