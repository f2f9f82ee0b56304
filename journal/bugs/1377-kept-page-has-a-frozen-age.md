# 1377. A full page of events kept the `settlementBlock` and `ageMs` of its first reader

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** They were the same 12 s later.
- **Cause:** The gateway kept these two fields with the items, which cannot change.
- **Fix:** They come from the latest answer of an oracle, which is at most 250 ms old.
- **Test:** `TestAKeptPageNamesThePresentEndOfTheRecord`
