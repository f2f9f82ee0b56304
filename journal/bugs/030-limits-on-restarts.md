# 30. The limits on restarts and on resuming after a stall are missed

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **Known issue:** Under full load or on slow disks, a restart can miss its limit by a few seconds, and receipts can
  resume more than 1 s after a stall (G19, G22, G23).
- **How it showed:** On separate machines at full load, a sequencer took 4.2 to 4.4 s on its own disk and 7.7 s on an
  empty one. Service took 3.8 s to return after a power cut, and 1.4 s after a stall. In [the fault
  schedules](../runs/schedules-after-the-fixes.md), on a busy host, it took 5.7 and 5.8 s after an outage.
- **Cause:** In both schedules, service waited for settlement. Its members took 3.5 to 4.9 s to start, because each
  judged the 30 to 60 blocks since its checkpoint again, and read a page of the disk for each earlier leg of a bundle.
  Their election, the sequencers' and the first commits took another second. The sequencers themselves had spent up to 3
  s on loading their books, and then waited. After a stall, a late entry needs a second commit, on disks that may still
  be slow.
- **Fix:** A checkpoint is now 15 to 30 blocks old, and a start keeps the last blocks in memory as a running node does.
  After a minute at 12,000 requests a second, opening a member's record took 0.5 s instead of 0.8 s, on a noisy host. A
  start also still checks every retained block's checksums. On the schedules' host the
  sequencers' own 3 s would still miss the limit; that time is work that grows with the accounts and the load, and we
  found no wait in it. A leader no longer hands over because its disk's stall ends a moment after the others' (bug 22),
  which saves an election after a stall. The second commit cannot be avoided: a late entry's blocks are gone, and its
  new ones must be durable before they are signed (G5). So with writes of over 1 s no fix exists, and with 0.6 s, as in
  the test, the leader would have to place entries anew during the stall, without knowing when it ends. We did not build
  that. Later, a profile showed that one goroutine spent most of a sequencer's start on hashing the promises of the last
  minute, for their index. It now hashes eight at a time, and loads parts side by side, which halved that load from 2.0
  s to 1.0 s on a busy host. See [one-judge.md](../one-judge.md). Three further waits have been removed
  since; see [failover-at-full-load.md](../failover-at-full-load.md).
  With 30 million accounts, parallel loading and unpaced copies bring all sequencers back in 3.2 s under full load, and one
  on an empty disk in 6.2 s. A chain of 9 million on an empty disk took 10.8 s. See [many-accounts.md](../many-accounts.md).
  On [separate machines](../machines.md) at 90,000 a second, service took 3.4 s after a loss of power. A leader that was
  killed in a surge was ready 10.8 s after its restart.
  With release 4 on a quiet machine, [the schedules](../runs/check-of-changes.md) met both limits at 40,000 a second.
- **Cost:** Members and oracles write their checkpoint, about 12 MB at full load, twice as often.
- **Test:** `TestAStartJudgesFewerThanThirtyBlocksAgain` and `TestARevisitedBlockIsNotReadAgain`, which fail without the
  fix. `TestReceiptsResumeLateIfTheDisksAreSlowAfterAStall` is expected to fail.
- **What remains:** Under full load or on slow disks, a restart can take a few seconds longer than its limit, and
  receipts can resume more than 1 s after a stall.
