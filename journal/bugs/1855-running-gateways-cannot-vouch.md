# 1855. One dead chain keeps restarted sequencers down, although all gateways kept running

- **State:** open
- **Found by:** an independent check
- **How it showed:** A gateway restarted while one sequencer was down. Later a chain died, and all sequencers restarted. The
  other chain got no promise, against G26. The same happens while one sequencer is of release 4.
- **Cause:** The fix of bug 36 (f41e4c6e) caused it. A gateway vouches only after a heartbeat with `Applied` from every voter.
  A restarted sequencer sends none before it has caught up, and release 4 never does.
- **Fix:** None was tried. The fix of bug 36 stays, since a number that is signed twice is worse than a wait that `admin waive` ends.
- **Test:** `TestAGatewayThatStartedWhileASequencerWasDownVouchesForTheLog`, which is expected to fail.
