# 15. Losing the leader while a follower is behind breaks promises, and can take over 3 s

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **In short:** If the leader is lost while another sequencer is far behind, service can stop for over 3 s.
- **Known issue:** If the leader is lost while another sequencer is far behind, service waits until that one has caught
  up. At full load that is up to 500 MB, which takes over 3 s on a slow link or disk. It stays behind while the log grows faster than its link
  carries (G17, G18, G23).
- **How it showed:** A follower was paused for 9 s, and the leader was killed just after it resumed. There was no
  receipt for 1.1 to 2.1 s, and 36 to 227 promises broke.
- **Cause:** The successor can commit, and so deliver the dead leader's last entries, only once the follower has caught
  up. Their blocks had 270 ms left.
- **Fix:** No promise breaks any more. A chain waits until the decided log shows the block complete, or until just before the deadline.
  See [one-rule-for-sealing.md](../one-rule-for-sealing.md). The gap itself remains: it was 1.4 and 1.6 s after pauses of 9 s at
  full load. [absent-follower.md](../absent-follower.md) has two earlier fixes.
  [intact-majority.md](../intact-majority.md#a-follower-that-is-far-behind) says why a follower may not acknowledge before it has the state.
  A follower that is needed now catches up as fast as its link and disk allow; [needed-follower.md](../needed-follower.md) has the gaps.
- **Cost:** In such a failover, a block is sealed late.
- **Test:** `TestLosingTheLeaderWhileAFollowerIsAbsentBreaksNoPromise` and `TestABlockWaitsForSilentSequencers`.
  `TestAFollowerThatStaysBehindHoldsUpAFailover` is expected to fail.
- **What remains:** If the leader is lost while another sequencer is far behind, service waits until that one has caught up.
- **Also reported as 1526 and 1587:** A follower never catches up while the log grows faster than its link carries.
  Load is shed for it [only above 32 MiB/s](../needed-follower.md#a-follower-that-is-slow). Below that, one slow link would then slow every client, which three replicas are meant to
  prevent.
