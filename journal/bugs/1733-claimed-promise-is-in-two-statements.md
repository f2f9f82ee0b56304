# 1733. A promise was listed in the statements of two adjacent periods

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It was claimed in the first, and its statement was recorded in the second.
- **Cause:** A promise's row moved from its claim to the promise log once that had it.
- **Fix:** A row stays where the promise first entered the record.
- **Test:** `TestAPromiseThatIsClaimedBeforeItsStatementStaysAtItsClaim`
