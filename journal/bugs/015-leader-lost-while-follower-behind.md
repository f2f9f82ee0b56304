# 15. Losing the leader while a follower is behind breaks promises, and can take over 3 s

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A follower was paused for 9 s, and the leader was killed just after it resumed. There was no
  receipt for 1.1 to 2.1 s, and 36 to 227 promises broke.
- **Cause:** The successor can commit, and so deliver the dead leader's last entries, only once the follower has caught
  up. Their blocks had 270 ms left.
- **Fix:** While a trusted follower is catching up, blocks close 3 s before their seal. They also do while one has been
  silent for 2 s on an open connection, because the leader may die before it hears that the follower is back. Entries
  that the dead leader had no permit for are placed anew. The gap itself cannot be closed without signing from one disk;
  see [permits.md](../permits.md).
- **Cost:** Up to 2.5 s more until the seal while a follower is paused, cut off or catching up, easing off over 20 s.
  Meanwhile a bundle that allows only the next block or two is refused.
- **Test:** `TestLosingTheLeaderWhileAFollowerIsBehindBreaksNoPromise` and
  `TestLosingTheLeaderBeforeItHearsFromAPausedFollowerBreaksNoPromise`, which fail without the fix.
  `TestAFollowerThatStaysBehindHoldsUpAFailover` is expected to fail. The tester's script still fails, because it allows
  no gap over 500 ms, and the gaps are 1.2 to 1.5 s. No promise broke in its last runs. In one earlier run the script
  also counted 13 problems with nodes, such as exits, and kept no details. Ten more runs had none.
- **Known issue:** If the leader is lost while another sequencer is far behind, service waits until that one has caught
  up, which can take over 3 s. The last promises break, and are paid, if it takes that long or if that sequencer has
  just restarted.
