# 111. A disk stall on an oracle or a settlement member freezes its whole HTTP port

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After two reads during a stall, the node answered nothing, not even `/healthz` or the request that
  ends the stall.
- **Cause:** The store held its lock while it wrote a block, and readers waited for the lock while they held the port's
  few turns. After nine blocks of a stall, a member's event loop also waits for its writer, and `/status`, `/readyz` and
  `/metrics` waited for the loop.
- **Fix:** A block is made readable in memory under the lock, and is written after the lock is released. It is
  published, and sent to oracles, only once it is written. On every role, those three endpoints wait 1 s for the event
  loop, and then say that the node is not ready. A chain had the same mistake, which is bug 186.
- **Cost:** none
- **Test:** `TestQueriesAreAnsweredWhileABlockWaitsForTheDisk` and `TestANodeWhoseLoopIsStuckSaysThatItIsNotReady`,
  which fail without the fix. Both testers' scripts now pass.
