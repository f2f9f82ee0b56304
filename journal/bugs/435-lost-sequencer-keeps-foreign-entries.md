# 435. A sequencer of a lost history takes the leader's entries, and can be elected with them

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** As in bug 387, a sequencer on a disk of a lost history stopped, and was started again and again.
  When the leader died and returned just then, that disk won the unanimous election, in 3 of 4 runs. Both healthy
  sequencers stopped, and nobody led until they were restarted. No receipts conflicted.
- **Cause:** The replica takes the leader's entries before it can compare the books, since the leader announces only its
  newest. If the leader dies first, the replica's log is as good as any, and reaches the present time.
- **Fix:** [Settlement issues the eras](../eras.md), so no two histories have the same term, and Raft itself tells their
  entries apart. An earlier fix had each voter describe its book, and the candidate decide its log on a draft. That
  could not compare a book that was behind the candidate's. Before that, a replica whose book differed dropped its new
  entries, and the bug still showed in 2 of 3 runs.
- **Cost:** A unanimous election waits for one commit of settlement.
- **Test:** `TestASequencerOfALostHistoryIsNotElectedWithTheLeadersEntries` and
  `TestASequencerOfALostHistoryIsNotElectedWithTheLeadersEntriesWhenBothOthersRestart`.
