# 2141. Eight addresses could keep others' long reports out of the record

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a unit test of the leader's queue, every copy of a report of over 8 KiB was dropped. It was not
  run on real processes, where the flood needs valid splits.
- **Cause:** The eight places for long actions went to whoever came first.
- **Fix:** A lot decides, as for other actions, so neither coming first nor sending often helps. Against n addresses each
  copy has a chance of 8 in n + 1; bug 38 covers larger floods.
- **Cost:** None.
- **Test:** `TestAFewAddressesCannotKeepALongReportOut` failed before the fix.
