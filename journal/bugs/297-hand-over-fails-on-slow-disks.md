# 297. On slow disks `admin hand-over` often fails

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** With writes of 1.1 s, 6 of 12 tries ended in "no sequencer has taken the lead".
- **Cause:** Raft drops a hand-over whose successor has not written the whole log within two election timeouts, and the
  command waited in vain.
- **Fix:** A leader renews the operator's hand-over for up to 3 s, while it hears the successor. The command waits 10 s,
  and otherwise says that the hand-over is not confirmed. It still refuses a successor whose oldest write is over 1 s
  old, as not ready.
  Bug 310 showed that this was not enough, and changed it.
- **Cost:** Nothing is proposed during a hand-over, so one to a follower whose disk has just stalled holds requests up
  for 3 s. The hand-overs that a leader starts by itself are as before.
- **Test:** `TestAPatientHandOverWaitsForASlowDiskButNotForEver`, which fails without the fix. On real processes 18 of
  18 tries now succeed.
