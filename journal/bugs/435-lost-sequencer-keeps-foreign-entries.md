# 435. A sequencer of a lost history takes the leader's entries, and can be elected with them

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** As in bug 387, a sequencer on a disk of a lost history stopped, and was started again and again.
  When the leader died and returned just then, that disk won the unanimous election, in 3 of 4 runs. Both healthy
  sequencers stopped, and nobody led until they were restarted. No receipts conflicted.
- **Cause:** The replica takes the leader's entries before it can compare the books, since the leader announces only its
  newest. If the leader dies first, the replica's log is as good as any, and reaches the present time.
- **Fix:** Before a unanimous election, each voter describes its book, and the candidate decides its log up to that entry
  on a draft. It does not win if the two differ, unless the voter's book is the one that was given up: from before an
  override, or at that entry at an earlier time. On real processes, the lost disk won at the leader's fifth death in
  both runs without the fix, and at none of 210 deaths with it. A candidate cannot compare a book that is behind its
  own. For that, the voter would have to replay its log before every such election, which was not tried.
  In an earlier attempt, a replica that had found its book different dropped the entries that it had appended since its
  start. The bug still showed in 2 of 3 runs, so that was undone.
- **Cost:** While the lost disk has the best log, or a book with entries of both histories, nobody leads until it is
  emptied. One of those 210 deaths left no leader. The description is a `Decided` message, so the wire format stays, and
  a follower now follows only the one from its leader. A candidate of the previous version does not compare.
- **Test:** `TestASequencerOfALostHistoryIsNotElectedWithTheLeadersEntries`, which fails without the fix.
  `TestASequencerOfALostHistoryIsNotElectedWithTheLeadersEntriesWhenBothOthersRestart` is expected to fail.
- **Known issue:** After a restore, a sequencer on a disk of the lost history that has run beside the others can still be
  elected, if all the others restart on checkpoints that are behind its book. They then stop. Give it an empty disk, and
  start them again. If they then say that others know a later promise, order an override.
