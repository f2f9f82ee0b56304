# 1598. A failed read of the record ended a seed as passed

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** If every member had lost some data, any read that said "could not repair" ended the story unjudged.
- **Cause:** Nothing checked that the block was gone everywhere.
- **Fix:** The judge asks every member and oracle for the blocks that the error names. The seed fails unless all have
  lost data and none gives one of them. What is left is counted as [bug 1599](1599-what-no-disk-has-is-gone.md), and
  such a story still ends there.
- **Test:** `TestSeeds`. No seed of the runs for this change reached that place.
