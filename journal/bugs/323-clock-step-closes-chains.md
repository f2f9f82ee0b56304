# 323. A step of the leader's clock closes chains for as long as the step was

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The leader's clock was an hour slow, and was corrected in one step. Up to all six chains then
  refused every request for an hour, even after a restart of every node.
- **Cause:** A replica estimates a chain's clock from its last answer and the time since. To allow for a suspension, it
  took that time from the wall clock if that showed more. The estimate served as a lower bound too, and the book closes
  for good the blocks that are due by that bound.
- **Fix:** Time that only the wall clock shows now counts as the chain's delay, in a replica's own status and in the age
  of a peer's report. It closes the chain until the next answer, and makes no block due. Bug 336 is the same mistake in
  an override.
- **Cost:** none
- **Test:** `TestAStepOfTheOwnClockCountsAsDelayAndNotAsTheChainsTime`, which fails without the fix. The tester's script
  now passes, with a paused chain and with distant chains.
