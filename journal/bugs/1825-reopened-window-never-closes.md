# 1825. A window that a successor had opened again never closed

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** A receipt with a number that the record lacks was paid after block `claimsUntil`, so a discarded key
  could draw on the escrow for ever.
- **Cause:** Opening the promise's own window also set aside the successor's.
- **Fix:** It does so only until `claimsUntil`.
- **Cost:** None.
- **Test:** `TestAReopenedWindowClosesWithAllOthers`
