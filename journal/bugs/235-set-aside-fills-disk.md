# 235. A chain that starts on a damaged and nearly full disk fills it

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, each start that ran out of room left another partial copy of the log records beyond the
  damage. Nothing was lost, but the copies took whatever room the operator had made.
- **Cause:** A failed attempt to set those records aside was not undone.
- **Fix:** It is undone, and the error says what the room is needed for.
- **Cost:** None. The chain still starts only once there is room for a copy of those records.
- **Test:** `TestSettingRecordsAsideOnAFullDiskLosesNoneAndLeavesNoPartialCopy`, which fails without the fix.
