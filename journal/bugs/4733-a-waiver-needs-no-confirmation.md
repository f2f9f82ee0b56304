# 4733. A waiver needs no confirmation, and one that is left in a unit counts at every start

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** `status` named `admin waive` as the way on, and the command ran at once, although it can fork the record. A forgotten `--waive` switched those witnesses off for every later restart.
- **Cause:** Only the help text warned, and nothing remembered that the flag had been used.
- **Fix:** `admin waive` needs `--accept-fork`. A member notes its `--waive` beside its anchor, and ignores the same list until it has been started without it.
- **Cost:** A member that crashes between such a start and the election must be started once without the flag.
- **Test:** `TestAFlagThatIsLeftInAUnitCountsOnce`, and `TestNoSingleDeadNodeKeepsANetworkFromStarting`, which fails without the fix.
