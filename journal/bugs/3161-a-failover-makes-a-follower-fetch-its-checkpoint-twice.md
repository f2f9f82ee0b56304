# 3161. A failover during a fetch makes the follower fetch the same checkpoint again

- **State:** fixed
- **Found by:** an independent check of the write path, with the last two faults of `workloads/behind.json`
- **How it showed:** A gap of 3.6 s on a crowded machine. The follower woke, found the dead leader's `MsgSnap`, and fetched entry 4757 from the third
  replica in 1.4 s. That replica was elected meanwhile. The follower discarded its checkpoint, and fetched entry 4757 from it again, in another 1.4 s.
- **Cause:** `handleMsgSnap` installs a checkpoint only if it ends in the leader's term, or was asked of that leader in that term, since another
  follower's disk may hold a history that the others gave up. Neither can be true of a fetch that began before the election.
- **Fix:** The follower keeps a checkpoint whose source now leads, if three things hold. The source was trusted when the fetch began, and had
  adopted any checkpoint that it had installed. It has not restarted since. And it has installed no other since. Its state has then only grown by
  its own log, so the checkpoint is a part of the leader's state, just as one that is asked of the leader. No model has checkpoints, so
  this rests on that argument, and on the simulations.
- **Cost:** None. The gain is the second fetch, 1.4 s in that run; we did not time it again.
- **Test:** `TestACheckpointIsKeptOnlyIfItsSourceIsElectedWithTheSameState`, which fails without the fix, and without any of its conditions.
