# 1523. An override breaks the promises whose legs it drops

- **State:** limit
- **Found by:** a review of the journal
- **How it showed:** Promises whose legs no chain had broke, and were paid although no client held a receipt.
- **Cause:** An override starts a new log because no trusted copy of the old one is left.
- **Fix:** None.
- **Test:** `TestAnOverrideDropsOnlyUndeliveredLegs`.
- **Limit:** A receipt [leaves at the commit](../receipt-at-the-commit.md), so a promise binds before its chain has the leg. If every
  log that has the leg is lost, nobody can include it, and the promise is paid. No receipt with `waitFor: "delivered"` is affected.
