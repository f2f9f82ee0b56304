# 1882. A damaged `notes.json` failed every backup

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** The backup was called incomplete, with advice about a flag that it does not have.
- **Cause:** Its check read the notes, which are no part of a backup.
- **Fix:** The check does without them.
- **Cost:** None.
- **Test:** `TestABackupNeedsNoNotes` failed before the fix.
