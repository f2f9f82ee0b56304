# 146. A third override within about an hour signs a lost sequence number again

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The second override's only promise was lost before any other node had seen it. The first promise
  after the third override had the same number, and 950 ether of the bond was burned.
- **Cause:** An override could sign promises while only the sequencers' disks held its new numbers. If those were lost,
  only the clock told the next override how far to skip. A least skip of 2^32 numbers also took an override 68 minutes
  ahead of the date, so the next one computed the same number even with a right clock.
- **Fix:** [Settlement issues the eras](../eras.md), and keeps each override in its log before any sequencer acts on it.
  The next starts 2^22 numbers beyond it, and the book never goes that far ahead of the record. No date is read. An
  earlier fix had settlement take the jump first, and noted the date in the operator's directory. It failed if
  settlement went back too, which now makes a successor network.
- **Cost:** A rule in the book, and a field in settlement's entries.
- **Test:** `TestAnOverrideSkipsALostOneWhateverTheClocksSay`,
  `TestAnOverrideTakesEffectOnceAndStartsBeyondTheOneBefore` and `TestNoPromiseHasANumberWithWhichTheNextLogMayStart`.
