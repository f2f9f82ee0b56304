# 257. After a long outage, a chain that has every leg waits for the sequencers until the deadline has passed

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All nodes were down for 35 s. The chains started 18 s after settlement, and before the sequencers.
  106 kept promises were paid as broken.
- **Cause:** The fix of bug 4 judged by the wall clock how near a deadline is. Deadlines count settlement blocks, and
  settlement had been down too.
- **Fix:** Legs come with the earliest deadline of their block, and the chain stores it with them. It stops waiting once
  settlement's height is within a third of the grace period of such a deadline.
  Bug 314 showed that this was not enough, and changed it.
- **Cost:** A new field in `Legs`, and in a chain's log. Legs that an earlier version stored have no deadline, and get
  the whole wait of 15 s.
- **Test:** `TestARestartedChainDoesNotWaitUntilItsOwnLegsMissTheirDeadline`, which now has the outage too, and fails
  without the fix. The tester's script waited for the chain to be ready without sequencers, which it no longer is. It
  passes when it keeps them down until after the deadline instead.
