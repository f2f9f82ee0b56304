# 435. A sequencer of a lost history takes the leader's entries, and can be elected with them

- **State:** open
- **Found by:** an independent tester
- **How it showed:** As in bug 387, a sequencer on a disk of a lost history stopped, and was started again and again.
  When the leader died and returned just then, that disk won the unanimous election, in 3 of 4 runs. Both healthy
  sequencers stopped, and nobody led until they were restarted. No receipts conflicted.
- **Cause:** The replica takes the leader's entries before it can compare the books, since the leader announces only its
  newest. If the leader dies first, the replica's log is as good as any, and reaches the present time.
- **Fix:** None. In one attempt, a replica that had found its book different dropped the entries that it had appended
  since its start. The tester's script still showed the bug in 2 of 3 runs, after 4 and 20 deaths of the leader, so
  that was undone. In one of them, the sequencers then knew a lost number, and an empty disk did not bring them back. To
  keep an uncompared replica from winning would hold up healthy ones that have the best log. A candidate could instead
  decide its log up to each voter's book, and compare the two. That was not tried.
- **Cost:** none
- **Test:** `TestASequencerOfALostHistoryTakesNoEntriesBeforeItIsCompared` is expected to fail.
- **Known issue:** After a restore, a sequencer on a disk of the lost history can still be elected, if the leader dies
  before that sequencer has noticed. The healthy ones then stop. Give it an empty disk, and start them again. If they
  then say that others know a later promise, order an override.
