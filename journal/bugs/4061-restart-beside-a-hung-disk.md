# 4061. A replica's restart beside one with a hung disk, or a one-way cut, stops all service

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** One follower's disk hung, or it heard nobody. Another replica then restarted on its intact disk, and nothing was committed until the sick one was killed.
- **Cause:** A trusted peer counted toward a majority whenever its envelopes arrived. So nobody asked the witnesses for an election by intact voters, the leader
  kept its term, and the restarted replica's barrier waited for an acknowledgement that never came.
- **Fix:** `Links.CanAcknowledge` says whether a peer hears this replica, and has a disk that is not far slower. The census, the refusal of an intact candidate and the
  yielding to a rival ask it. A leader that could commit only with an intact voter ends its term. It does that at most every 30 s for one process (bug 4331): with no bound, a
  leader whose witnesses are away would be elected by the slow voter, and step down again before that one had written the barrier.
- **Cost:** One field in the envelope, which is sent only during a stall. Release 6 does not send it, so its hung disks are noticed only once it is upgraded.
- **Test:** `TestARestartBesideAReplicaThatCannotAcknowledgeDoesNotStopService`, with three and five voters, and `TestASlowReplicaCommitsABarrierIfNoWitnessAnswers`
