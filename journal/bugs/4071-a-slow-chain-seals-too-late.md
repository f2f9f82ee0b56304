# 4071. While the sequencers are away, a slow chain breaks receipts that were delivered

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With fsyncs of 2.2 to 3 s, every receipt of the chain's last block broke. At 1.6 s all were honored.
- **Cause:** The chain waits until four settlement blocks before the deadline, whatever its disk takes. With statuses over 1 s apart it never counts as having listened, and waits until two.
- **Fix:** The node measures the lag of its statuses, each of which waits for an fsync, and stops waiting sooner by that, and by three more such fsyncs less two blocks. A wait as long as the last one is no break
  in its listening. One late answer, as after a pause of settlement, still is. The members' reports of their copies, without which no block is posted, no longer wait behind that fsync.
- **Wrong at first:** Three times the lag passed the unit test and failed on real processes. A seal needs two fsyncs, of the log and of its index. And the injected `syncMs` did not reach the
  attestation's file, which alone was written past package disk, so the node saw no lag at all. A slow device slows both.
  Then the whole lag counted four times, and an independent check broke a promise behind a slow link, with a quick disk. The store now times the fsync itself (`TestASlowLinkToSettlementIsNoSlowDisk`).
- **Cost:** The leader adds up to a quarter of the grace period to the deadlines of a chain that reports slow saves, which it shares with an engine's time. If fsyncs turn slower than 0.7 s only
  after a promise, a leg that is on its way has less than 25 s: at least 27 s less three fsyncs. No rule can give both there, since the deadline is signed already,
  and the block needs its fsyncs before that. A status takes one more goroutine on its way.
- **Test:** `TestAChainWithASlowDiskStopsWaitingInTimeForItsFsyncs`, `TestADeadlineAllowsForADiskThatIsKnownToBeSlow`, `TestALateAnswerOfAPausedSettlementIsNoSlowDisk`, `TestAMembersMessagesDoNotWaitForTheFsyncOfAnAttestation`
