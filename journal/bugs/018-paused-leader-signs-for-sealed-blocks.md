# 18. A paused leader signs receipts for blocks that have sealed

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** All sequencers were paused across a seal, and 8 to 199 promises broke.
- **Cause:** The pause falls between the leader's check of the time and its writing the legs. While
  [followers deliver](../sharing.md), that lasts one hop longer.
- **Fix:** None is possible; [permits.md](../permits.md) has the proof. We tried chains that wait for absent sequencers
  before they seal. That closes a short pause, but stops the chains whenever the sequencers are away, against the
  promise of a block every 2 s. And in a pause that outlasts the deadlines, it broke receipts that are honored today.
  Reading the clock again before signing would only withhold the receipt of a promise that is paid anyway. The
  simulation can pause the sequencers at that instant.
- **Cost:** none
- **Test:** `TestAPauseOfAllSequencersInsideADecision` is expected to fail. The tester's script still fails: 16 promises
  broke in 25 pauses.
- **Known issue:** Pausing all sequencers at once, across a seal, can break the promises that the leader is deciding at
  that instant. They are paid.
