# 2365. A null in a genesis or a workload was read as zero

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain with `"weight": null` got no legs, with no warning.
- **Cause:** The decoder stores zero for a null.
- **Fix:** A null is refused wherever the field cannot be absent. A whole number with a point gets a message that says so.
- **Test:** `TestAValueIsNeverMisreadAsZero`.
