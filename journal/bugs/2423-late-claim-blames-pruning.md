# 2423. A late claim is told that its blocks are pruned, although every node has them

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Hidden receipts from the last 30 s before `finish-upgrade` were claimed late. They got `claim_expired` with
  "no node has kept the blocks of its legs", so their holder would have looked for an archive.
- **Cause:** Their deadlines lie under release 6, but their blocks became final before it, and so have no excerpts.
- **Fix:** The message and the manual name that case. Such a receipt has only its claim window, as under release 5.
- **Test:** None, since only a text has changed.
