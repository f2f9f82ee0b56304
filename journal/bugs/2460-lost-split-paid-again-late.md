# 2460. A split across an override is paid again when it is reported late

- **State:** fixed
- **Found by:** an independent check, by reading, and then with a test of the rules
- **How it showed:** A chain filled a position just after the first statement that followed an override. Its split was paid in time, and
  again after the look-back.
- **Cause:** A report in time asks whether the whole settlement block follows a skip, and a late one asks that of the leaf. If a later leaf
  of that block had passed the position, the late report counted as an ordinary split, which has another hash in the paid list.
- **Fix:** Every report is skipped if its leg and its bundle have been paid across an override.
- **Test:** `TestASplitAcrossAnOverrideIsNotPaidAgainLate` failed before the fix.
