# 324. An override that is run again lets two empty disks outvote the only intact one

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The first override found no leader. The operator started the third sequencer on an empty disk, and
  overrode again. An empty disk won, 59 receipts were `unknown`, and a chain never reopened.
- **Cause:** A replica stayed forced to be trusted for the life of its process, and each run chose its own bare
  majority. A replica that missed one poll was also left out in silence.
- **Fix:** A replica tells its peers which override has forced it, and only the last one counts. The command waits up to
  20 s for a sequencer that accepts connections and does not answer, and names those that it leaves out.
- **Cost:** A changed field in a message. An override can take 20 s longer while a sequencer hangs.
- **Test:** `TestTheEmptyDisksOfTwoOverridesDoNotOutvoteTheIntactOne` and
  `TestAnOverrideWaitsForTheBestLogWhileItsSequencerIsStarting`, which fail without the fix. The tester's script now
  passes.
