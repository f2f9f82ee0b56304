# 16. Losing the leader just after a disk stall breaks promises

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** All disks stalled across a seal, and the leader was killed 10 to 30 ms after the stall. 112 to 367
  promises broke.
- **Cause:** The successor could not know that the dead leader had decided none of the stalled entries, and kept their
  old blocks. The cut-off margin had also been shortened to 320 ms.
- **Fix:** A leader decides only with a permit from a majority, so a successor places anew whatever had none. The
  cut-off margin is 500 ms again. See [permits.md](../permits.md).
- **Cost:** One more round trip for each receipt, and 180 ms more until the seal. The wire has new messages. An existing
  `network.toml` keeps the `cutoff` that it names.
- **Test:** `TestWhatADeadLeaderHadNoPermitForIsPlacedAnew` and
  `TestTheLastPromiseOfALeaderOutlastsAnElectionOnSlowDisks`, which fail without the fix. The tester's script now
  passes.
