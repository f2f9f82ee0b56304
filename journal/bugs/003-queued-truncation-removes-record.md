# 3. With five settlement members, a queued truncation can remove bytes that the record points at

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** It was never seen on real processes. A test with the writes of three leaders queued behind a stall
  shows it.
- **Cause:** `Files.Locate` found an entry on the disk while a write that truncates the log before that entry was still
  queued.
- **Fix:** `Locate` finds nothing while a queued write reaches back to the entry, and the block is then written in full.
  The record and the log still share one copy of the bytes, so damage to that copy harms both; the member then fetches
  the blocks from the others, as after any damage.
- **Cost:** A few more bytes are written when the log lags behind the record.
- **Test:** `TestAnEntryThatAQueuedTruncationWillRemoveIsNotLocated`, which fails without the fix.
