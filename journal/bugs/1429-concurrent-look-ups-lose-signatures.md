# 1429. 400 look-ups at once gave receipts without signatures

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** About a third had only the promise.
- **Cause:** Only 16 were served at a time, each in 50 ms, and the others gave up after 500 ms.
- **Fix:** As in bug 1406. A look-up also waits for its signature for all of its time.
  That alone failed on a busy host, since each look-up built its batch's whole tree. Those of one batch now share that.
- **Test:** `TestManyLookUpsShareFewTransfersAndAvoidAFollowerThatIsCutOff`
