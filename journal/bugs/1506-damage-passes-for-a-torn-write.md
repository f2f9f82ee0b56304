# 1506. After a power cut, damage to the last second of a member's Raft log passed for a torn write

- **State:** fixed
- **Found by:** a reading of [the design of holes](../holes.md)
- **How it showed:** On most members at once, it would drop committed entries of the open settlement block with no alarm. A
  unit test showed it for one log; nobody has shown it on real processes.
- **Cause:** The index, which tells damage from a torn write, was synced at most once a second.
- **Fix:** A log that reports losses syncs its index before `Sync` returns. The logs of blocks keep the interval, since they
  fetch a lost end as they fetch a hole. A sequencer is suspect after every start.
- **Cost:** Each write of a member's Raft log takes two fsyncs instead of one. No receipt waits for them.
- **Test:** `TestDamageToTheLastSyncedRecordIsNoTornWriteAfterAPowerCut`.
