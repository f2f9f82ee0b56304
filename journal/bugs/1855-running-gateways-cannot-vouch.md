# 1855. One dead chain keeps restarted sequencers down, although all gateways kept running

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A gateway restarted while one sequencer was down. Later a chain died, and all sequencers restarted.
  The other chain got no promise, against G26. The same happened while one sequencer was of release 4.
- **Cause:** The fix of bug 36 (f41e4c6e) caused it. A gateway vouched only after it had heard from every voter what
  that had applied.
- **Fix:** A heartbeat names the end of its sender's log. Every signed promise is in some log of any majority, so a
  majority's first heartbeats cover a gateway's earlier processes. An answer of release 4 names no entry, and counts as
  the end of its term.
- **Cost:** A field in each heartbeat. If the last leader, or most sequencers, were of release 4, the chains are still
  awaited.
- **Test:** `TestAGatewayThatStartedWhileASequencerWasDownVouchesForTheLog`, which failed before, and
  `TestWhatAGatewayVouchesFor`.
