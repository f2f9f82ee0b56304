# 23. Deciding many late entries at once holds the event loop

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** After a stall the leader's event loop was busy for 100 to 230 ms, which is past the election
  timeout.
- **Cause:** All entries that were placed anew together, up to 4 MiB, were decided in one call.
- **Fix:** The leader decides about one full entry in each `Flush`, and handles its messages and timers in between. No
  checkpoint is taken in the middle of such a group. A follower still decides the group at once, which starts no
  election, because it does not count that time against the leader.
- **Cost:** none
- **Test:** `TestManyLateEntriesAreDecidedOverSeveralFlushes`, which fails without the fix.
  `TestALeaderThatIsDeposedFinishesTheEntriesThatItHasConfirmed` covers a term that ends in the middle of a group.
