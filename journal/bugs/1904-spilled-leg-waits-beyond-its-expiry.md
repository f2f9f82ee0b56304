# 1904. A leg that does not fit the open block waits for its quoted block until it has expired

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** With a quote's blocks and a near `expiresAtMs`, the request had to wait, though it could have been
  promised at once.
- **Cause:** `expiresBeforeOpening` knew only the limits in `blocks`.
- **Fix:** The book and the gateway share `Request.EndOfLimits`.
- **Cost:** none
- **Test:** `TestALegThatSpillsDoesNotWaitBeyondItsExpiry`, which fails without the fix.
