# 4902. A leader that loses packets keeps the lead

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** Loss of packets and jitter of under 200 ms move no leader. And a sequencer that has made way does not lead again for 10 s, or at times a minute, even if it is the quickest (G58).
- **Found by:** an independent review, which compared G58 with [the rule for who leads](../../internal/platform/raftlog/README.md)
- **Cause:** Only the quickest recent round trips count, and a former leader is barred. Both keep the lead from going back and forth.
- **Fix:** None was tried. A lower threshold would make bug 3183 worse.
- **Test:** `TestAFormerLeaderThatHasRecoveredRelievesASlowSuccessorInTime` is expected to fail. No test or run has measured what receipts lose by lost packets.
