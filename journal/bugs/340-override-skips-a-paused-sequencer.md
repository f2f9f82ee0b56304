# 340. An override gives up the only intact disk if its sequencer is paused or slow

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Two sequencers had empty disks, and the third was paused for longer than the command waited. `admin
  override` went on without it, and 206 of 400 receipts were `unknown` afterwards.
- **Cause:** The fix of bug 324 waited 20 s for a sequencer that accepted connections, and then only warned. It did not
  wait at all for one that was cut off.
- **Fix:** The command goes on without a sequencer only if its host refuses the connection, or the operator names it
  with `--without`. Otherwise it fails after the wait, before it has sent the override to anyone.
- **Cost:** A machine that is off looks like one that is cut off, so an override without it needs `--without`.
- **Test:** `TestAnOverrideGivesUpASilentSequencerOnlyIfTheOperatorNamesIt`, which fails without the fix.
  `TestLostPromisesKeepTheSequencersDownUntilAnOverride` now names the sequencer that it pauses.
