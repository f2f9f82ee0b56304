# 4. A chain acknowledges legs before they are durable, and may seal without them

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A chain lost the last 1.3 s of its disk, and restarted while the sequencers were paused. Over 200
  promises broke.
- **Cause:** A restarted chain waited 1 s for any sequencer and 5 s for legs, and then sealed what it had.
- **Fix:** A restarted chain seals nothing until a majority of the sequencers have caught up (bug 192) and pinged it,
  and it has the legs of its overdue blocks. The wait ends after half the grace period, or sooner if the legs that it
  does hold near their deadline. An endless wait was turned down: a chain that is merely killed during a long outage of
  the sequencers would then break all its open promises. An fsync before each acknowledgement would not save those
  receipts either, since they are signed before the chain acknowledges, and it would not help a disk that is put back.
- **Cost:** A chain that starts while most sequencers are down is not ready, and seals nothing, for up to 15 s instead
  of 1 s.
- **Test:** `TestARestartedChainWaitsForSilentSequencersBeforeItSeals`, which fails without the fix. The tester's script
  now passes. `TestALostLegIsSealedHoweverLongTheSequencersAreAway` shows what is left. Two older tests now expect the
  longer wait after a start; the 5 s after a pause are tested as well.
- **Known issue:** If a chain loses power, and cannot fetch its latest legs from the sequencers within 15 s of its
  restart, it seals without them. Those promises break, and are paid.
