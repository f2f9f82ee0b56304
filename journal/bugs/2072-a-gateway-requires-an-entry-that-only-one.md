# 2072. A gateway requires an entry that only one sequencer had

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** In a test, a gateway whose first heartbeats had logs that end at 6, 4 and 4 required entry 6. If
  that tail is lost, restarted sequencers should therefore wait for a dead chain until it is waived. That was not run.
- **Cause:** A gateway that starts takes every sequencer's log end for what its earlier process may have passed on.
- **Fix:** A heartbeat names the last entry on the sequencer's disk, so a power cut takes none that a gateway requires.
  And a gateway leaves out of its answer each sequencer whose log went beyond the asker's. The rest must still be a
  majority, of which one had each committed entry on its disk.
- **Cost:** One more field in `WantPassedOn`, which release 4 does not have.
- **Test:** `TestAGatewayRequiresNoEntryThatOnlyOneOfThreeSequencersHad` and
  `TestAHeartbeatNamesNoEntryThatAPowerCutWouldTake`, which both failed before.
