# 1345. A statement had a penalty without its promise

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The promise log caught up between two pages.
- **Cause:** A promise's row moved from its claim to the promise log once that had it.
- **Fix:** A row stays where the promise first entered the record.
- **Test:** `TestAPromiseThatIsClaimedBeforeItsStatementStaysAtItsClaim`
