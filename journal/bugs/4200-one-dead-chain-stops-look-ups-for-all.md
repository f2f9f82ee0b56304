# 4200. While one chain was down, look-ups and lists of open promises failed for all chains

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** At 3,000 requests and 100 such calls a second, with one chain dead for 24 s, about half of the calls about
  other chains got `unavailable`, against G26.
- **Cause:** One open leg on the dead chain keeps every later batch in the book until its deadline, and each list read all of them.
  That used up the sequencer's share for searches. It then answered ever later, and the gateway left only a sequencer that was
  silent.
- **Fix:** The copy that searches read is now made from the one before, less the batches that have their verdicts. A gateway prefers
  another sequencer once a transfer of searches has taken 600 ms.
- **Cost:** The event loop checks the open batches once for each settlement block, and only while someone asks for lists. The share
  is still charged in wall time.
- **Test:** `TestAHaltedChainMakesNoListOfOpenPromisesDearer` and `TestLookUpsLeaveASequencerThatAnswersEverLater`.
