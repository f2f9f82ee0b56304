# 1600. A sender is refused until finality, although its legs land

- **State:** open
- **Found by:** an independent review of the tests
- **How it showed:** After a chain's disk had stalled, or after a slow failover, a sender got `sender_recovering` while
  all others were served. Every promise was honored. Three rules of the judge passed that in silence.
- **Cause:** The book marks a sender whose leg is unacknowledged when its block is due (G13). Only finality lifts the
  mark, although the block now waits for the leg.
- **Fix:** None. It needs a new rule of the book, by which a late acknowledgement lifts the mark. The judge counts these
  waits, and allows only the time in which that refusal was really given.
- **Test:** `TestASenderWhoseLegsAllLandIsServedAsSoonAsOthers` is expected to fail.
- **Known issue:** A sender whose leg reached its chain late gets `sender_recovering` until that block is final, even if
  the leg lands.
