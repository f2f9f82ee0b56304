# 2121. A verdict's event left out what a lost block had paid

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** For a claim in a successor, `keelhaul_getVerdict` said that 4 wei were paid, and the event said 0.
  A wait for a verdict returns whichever of the two comes first.
- **Cause:** The event gave only what the successor's block had paid.
- **Fix:** The event adds what the successor counts as paid by lost blocks. `keelhaul_getVerdicts` and the rows of a
  statement still give what each block has paid. The record and its rules are unchanged.
- **Test:** `TestAVerdictsEventCountsWhatALostBlockHasPaid`, which failed before the fix.
