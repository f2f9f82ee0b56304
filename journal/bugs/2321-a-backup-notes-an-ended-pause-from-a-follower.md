# 2321. Without a leader, a backup could note a pause that had ended

- **State:** fixed
- **Found by:** reading, during the fix of bug 2152
- **How it showed:** In a unit test, the status of a follower that lacked the resumption replaced the resumption's note.
- **Cause:** The notes took any sequencer's word for a pause.
- **Fix:** Only a leader overrules a note. A follower counts only for a chain that has none.
- **Test:** `TestOnlyALeaderThatWasAskedLaterOverrulesTheNoteOfAPause`
