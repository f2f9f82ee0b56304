# 1300. A leader that woke from a pause made a chain with a standby seal short

- **State:** fixed
- **Found by:** an independent check on real processes, at `16cebb7f`
- **How it showed:** One host, with the leading sequencer and a chain's first node, stood still for a second across a seal. In
  about a third of such pauses, every promise that the new leader had made for that block broke: about 150 at 200 requests a second.
- **Cause:** A replica that believed it led raised `Ping.Closed` to the block that was due by its clock. A deposed leader sent that
  with its old commit cursor, and the node took the block for complete. The shortcut came with standbys, so that an idle chain
  need not wait for the next entry. Three more places believed a leader about itself or its clock:
  - `closedBy` extended `Closed` to `Ping.SentMs` after a long stop.
  - A leader's own word ended the wait for a failover.
  - After a pause, a node without a standby sealed once a majority had sent newer Pings. A deposed leader and a lagging
    follower are such a majority.
- **Fix:** `Closed` comes from the decided log alone, and so stays true with age. An idle leader proposes an entry at each cut-off
  of a chain with a standby, so the log has closed the block before its seal. `internal/chain/complete.go` is the one place that
  calls a block complete, and a lone node now asks it after a pause too. The extension after a long stop needs a proven settlement
  status. A leader ends the wait for a failover only together with a majority in its term.
  We rejected taking `Closed` from a leader that has heard a majority lately, since that is a lease.
- **Cost:** An idle log gets one small entry for each slot of a chain with a standby. While the log stalls, such a chain seals up to
  a second late. So does an idle lone chain after a pause of its own. The waits are still bounded by time, as before.
- **Test:** `TestALeaderThatWakesFromAPauseCallsNoBlockOfItsSuccessorClosed`, `TestTheClockOfADeposedLeaderCompletesNoBlock`,
  `TestAfterAPauseADeposedLeaderAndALaggingFollowerEndNoWait`, `TestOnlyALeaderWithAMajorityEndsTheWaitForAFailover` and
  `TestAnIdleLogClosesEachBlockOfAChainWithAStandbyBeforeItsSeal`.
