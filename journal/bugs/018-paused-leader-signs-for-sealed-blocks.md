# 18. A paused leader signs receipts for blocks that have sealed

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** All sequencers were paused across a seal, and 8 to 199 promises broke.
- **Cause:** The pause falls between the leader's check of the time and its writing the legs.
- **Fix:** None is possible while chains seal by their own clocks; [permits.md](../permits.md) has the proof. Reading
  the clock again before signing would only withhold the receipt of a promise that is paid anyway. The simulation can
  now pause the sequencers at that instant.
- **Cost:** none
- **Test:** `TestAPauseOfAllSequencersInsideADecision` is expected to fail. The tester's script still fails: 16 promises
  broke in 25 pauses.
- **Known issue:** Pausing all sequencers at once, across a seal, can break the promises that the leader is deciding at
  that instant. They are paid.
