# 3161. A failover during a fetch makes the follower fetch the same checkpoint again

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** If the leader dies just after a follower that is far behind has begun to fetch a checkpoint, the follower fetches it twice.
  Nobody is served meanwhile, so at full load that failover may take over 3 s (G17).
- **Found by:** an independent check of the write path, with the last two faults of `workloads/behind.json`
- **How it showed:** A gap of 3.6 s on a crowded machine. The follower woke, found the dead leader's `MsgSnap`, and fetched entry 4757 from the third
  replica in 1.4 s. That replica was elected meanwhile. The follower discarded its checkpoint, and fetched entry 4757 from it again, in another 1.4 s.
- **Cause:** `handleMsgSnap` installs a checkpoint only if it ends in the leader's term, or was asked of that leader in that term, since another
  follower's disk may hold a history that the others gave up. Neither can be true of a fetch that began before the election.
- **Fix:** None. The follower could keep a checkpoint whose source was trusted when the fetch began, and now leads in the same incarnation.
  That rule guards against a fork, so the models must check it first. The leader's known commit would not do for the members, whose histories have no eras.
- **Test:** `TestACheckpointIsKeptIfItsSourceIsElectedDuringTheFetch` is expected to fail.
