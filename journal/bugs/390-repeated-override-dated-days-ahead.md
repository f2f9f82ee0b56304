# 390. Two overrides in one second date the era 12 days ahead

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The second of two simultaneous overrides was dated 12 days ahead, and each later one 12 days more.
  The date is what bounds a leader's fast clock in an override (bug 336). So in a unit test, a leader whose clock was an
  hour fast again closed the chains for an hour.
- **Cause:** The command took any clock that was not past the date in `last-override` for one that had been set back.
- **Fix:** A clock that is at most 30 s behind the note counts as right, and the date is then at least a second after
  the note. If a clock really was wrong, the date still runs ahead, as it must (bug 146). The leader cannot then tell
  its own fast clock from a settlement that has lost blocks, and skipping too many blocks is the safe side. No
  other clock can settle that. Let the leader's clock be an hour ahead of all others. Either it is fast, or it alone is
  right, the others were set back, and settlement and the chains are on backups of an hour ago. Every disk and every
  clock is the same in both cases, and in the second the lost promises reach that hour's blocks (B13).
- **Cost:** What is left of bug 146 now includes a clock that is set back to within 30 s before the noted date.
- **Test:** `TestOverridesInTheSameSecondAreDatedASecondApart`, which fails without the fix.
  `TestAnOverrideThatIsDatedAheadDoesNotBelieveAFastLeader` is expected to fail.
- **Known issue:** If an operator's wrong clock has dated an override ahead, then until that date, an override under a
  sequencer whose clock is fast closes every chain for as long as that clock is ahead.
