# 4. A chain acknowledges legs before they are durable, and may seal without them

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A chain lost the last 1.3 s of its disk, and restarted while the sequencers were paused. Over 200
  promises broke.
- **Cause:** A restarted chain waited 1 s for any sequencer and 5 s for legs, and then sealed what it had.
- **Fix:** A chain fsyncs legs before it acknowledges them. One that lacks legs all the same, as on an old copy of its disk, waits for
  them until just before the deadline, and no longer for 15 s. See [one-rule-for-sealing.md](../one-rule-for-sealing.md).
- **Cost:** One more fsync for each receipt. A chain that starts while the sequencers are down answers no reads until they are back.
- **Test:** `TestALegIsAcknowledgedOnlyOnceItIsFsynced`, `TestABlockThatLostSomeOfItsLegsWaitsForTheSequencers` and
  `TestARestartedChainWaitsForSilentSequencersBeforeItSeals`.
