# 1. A chain that crashes during a rebuild forgets its highest promise

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** By reading. The sequencers rely on that number to learn that they lack promises, and so not to give
  a position twice.
- **Cause:** A rebuild erased the log and the checkpoint first, and saved the number last, in the new checkpoint. A disk
  that could not be restored lost the number too.
- **Fix:** A rebuild only appends, and its first log record carries the number. A restart that cannot restore the state
  still reads the whole log for the highest number, and passes it to the rebuild.
- **Cost:** A third kind of record in a chain's log. Earlier disks are read as before.
- **Test:** `TestARebuildThatIsCutShortKeepsTheHighestPromiseAndItsProgress`, which fails if the rebuild empties the log
  first.
