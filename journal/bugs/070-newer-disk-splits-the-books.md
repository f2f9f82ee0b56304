# 70. Putting a newer disk back after a restore leaves the sequencers with different books

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The books stood at 755, 755 and 2,169 while status reported health, and after the leader's death
  nobody served.
- **Cause:** The restored disks elected a leader in a term that the lost history had used, and wrote other entries under
  the same index and term. Nothing compared the books.
- **Fix:** Disks that lack a known promise now elect nobody, so they write nothing (bug 71). If nobody knows of the
  loss, a term can still be used twice. So the leader's `Decided` message now carries its book's next sequence number
  and clock, and a follower whose book differs at that entry stops, with a message that points to the runbook.
  Settlement had the same mistake. Its leader now announces each block's hash, and a member that has another block at
  that height stops.
- **Cost:** The wire version is 7.
- **Test:** `TestAFollowerWhoseBookDiffersFromTheLeadersStops`, `TestAMemberWhoseRecordDiffersFromTheLeadersStops` and
  `TestANewerDiskThatIsPutBackAfterARestoreWins`, which fail without the fix. The tester's script waits for the term to
  be used twice, and so could not run. A copy passes that leaves out this wait, and also fails if the network does not
  serve in the end. The copy does not reach the comparison of books, which only the first test shows.
