# 390. Two overrides in one second date the era 12 days ahead

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The second of two simultaneous overrides was dated 12 days ahead, and each later one 12 days more.
  The date is what bounds a leader's fast clock in an override (bug 336). So in a unit test, a leader whose clock was an
  hour fast again closed the chains for an hour.
- **Cause:** The command took any clock that was not past the date in `last-override` for one that had been set back.
- **Fix:** An [override](../eras.md) has no date. Settlement computes the skipped blocks from each chain's last final
  block. An earlier fix took a clock within 30 s of the noted date for right, which still let a leader's fast clock
  close the chains.
- **Cost:** The chains stay closed for about 37 s instead of 23.
- **Test:** `TestAnOverrideSkipsALostOneWhateverTheClocksSay`.
