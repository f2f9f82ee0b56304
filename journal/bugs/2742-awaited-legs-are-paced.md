# 2742. On a slow disk, a chain paces the writes that a receipt waits for

- **State:** fixed
- **Found by:** an independent check of the receipt's new path
- **How it showed:** In a build whose writeback of a piece takes 8 ms, one chain got 4.8 MB/s of legs with `waitFor: "delivered"`. After its
  fsyncs had taken 400 ms for half a second, the receipts stayed away for about 3 s: a p99 of 3.2 and 2.8 s in two runs.
- **Cause:** The log of received legs was urgent. The log of blocks, which took its place, backs off from a slow device for up to 2.5 s in each `Sync`.
- **Fix:** Awaited legs tell the log, which then writes its pieces without a pause for 2.5 s. The same p99 was then 1.1 and 0.9 s. So a reader of
  the stream ends the chains' backing off, as all legs did in release 5. Without one, and without `waitFor`, nothing changes.
- **Test:** `TestALogThatAClientAwaitsDoesNotBackOff`. Only those runs show that the chain tells its log.
