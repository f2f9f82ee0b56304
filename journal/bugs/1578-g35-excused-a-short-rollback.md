# 1578. G35 excused a rollback of under 50 ms

- **State:** fixed
- **Found by:** an independent reading of the guarantees' limits, at `16cebb7f`
- **How it showed:** The limit allowed numbers to be signed twice with intact anchors.
- **Cause:** No receipt waited for an anchor.
- **Fix:** That of [bug 690](690-short-rollback-goes-unnoticed.md). The limit is gone.
- **Cost:** As there.
- **Test:** `TestNoReceiptLeavesBeforeSomeAnchorHasItsPromise`.
