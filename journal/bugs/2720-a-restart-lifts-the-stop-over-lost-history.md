# 2720. A restart lifts the stop over lost history

- **State:** fixed
- **Found by:** an independent check of the restart by an intact majority, on real processes
- **How it showed:** All sequencers went back with their anchors, and served while ferrow, which knew three later promises, was off.
  Ferrow returned and stopped them, as G35 says. After a power cut that left ferrow off again, they signed receipts on that log, with no
  override, and `keelhaul status` no longer had the loss to report. With ferrow running, each restart logged `serving` before it stopped again.
  The members forgot a contradiction in the same way.
- **Cause:** The stop was only in memory. And an election only asks whether the log reaches a voucher, which a log of a later term seems to do.
  The voucher was then dropped, and the leader could serve before the chain had been asked again.
- **Fix:** `witness.Stop` keeps the stop in the file `history-lost` beside the log, for both roles. An override or a recovery begins another
  log, without it. A sequencer keeps each voucher until it has caught up, and compares it before it serves.
- **Cost:** A witness that lies and is believed can no longer be got past by stopping it and restarting. That takes an override or a recovery.
- **Test:** `TestARestartDoesNotLiftTheStopOverALostPromise`, `TestAChainThatReturnsDuringAnElectionIsComparedBeforeAnyoneServes`,
  `TestAChainThatReturnsWithALostBlockStopsAllMembers`, `TestAStopOutlastsItsProcessAndDamage`
