# 15. Losing the leader while a follower is behind breaks promises, and can take over 3 s

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A follower was paused for 9 s, and the leader was killed just after it resumed. There was no
  receipt for 1.1 to 2.1 s, and 36 to 227 promises broke.
- **Cause:** The successor can commit, and so deliver the dead leader's last entries, only once the follower has caught
  up. Their blocks had 270 ms left.
- **Fix:** While a trusted follower is catching up, blocks close 3 s before their seal. Entries that the dead leader had
  no permit for are placed anew. The gap itself cannot be closed without signing from one disk; see
  [permits.md](../permits.md).
- **Cost:** Up to 2.5 s more until the seal while a follower catches up, easing off over 20 s.
- **Test:** `TestLosingTheLeaderWhileAFollowerIsBehindBreaksNoPromise`, which fails without the fix.
  `TestAFollowerThatStaysBehindHoldsUpAFailover` is expected to fail. The tester's script still fails, for its gaps of
  1.2 to 3.8 s on an overloaded machine. Most of its failovers broke no promise. Two with gaps over 3 s broke 42 and 57,
  and the blocks of the 57 had closed as usual, so the leader seems not to have heard from the follower in the 50 ms
  before its death.
  In one run the script also counted 13 problems with nodes, such as exits, and kept no details. Ten more runs had none.
- **Known issue:** If the leader is lost while another sequencer is far behind, service waits until that one has caught
  up, which can take over 3 s. The last promises break, and are paid, if it takes that long or if the sequencer has only
  just come back.
