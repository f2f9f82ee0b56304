# 2072. A gateway requires an entry that only one sequencer had

- **State:** open
- **Found by:** an independent check, by reading
- **How it showed:** In a test, a gateway whose first heartbeats had logs that end at 6, 4 and 4 required entry 6. If
  that tail is lost, restarted sequencers should therefore wait for a dead chain until it is waived. That was not run.
- **Cause:** A gateway that starts takes every sequencer's log end for what its earlier process may have passed on.
- **Fix:** None was tried. A majority's log ends may be enough. To drop them all is unsafe.
- **Cost:** none
- **Test:** `TestAGatewayRequiresNoEntryThatOnlyOneOfThreeSequencersHad` is expected to fail.
