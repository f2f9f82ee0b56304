# 22. On slow disks almost nothing is served

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** slow or stopped
- **In short:** Few requests are served once the sequencers' writes take over 1.8 s.
- **Known issue:** Once every write of the sequencers takes over 1.5 s, some requests get no receipt, and more than in
  release 4. Beyond 1.8 s, few get one (G16).
- **How it showed:** With every write of the sequencers taking 1.6 s, there was no new receipt for 19.4 s of 20.
- **Cause:** An entry waited for the write before it, so a commit took 1.6 to 3.2 s, which is more than the largest
  commit margin. Entries were placed anew, by further slow commits, until their requests had expired. And the leader
  handed over whenever another disk finished a moment sooner, which cost seconds each time.
- **Fix:** Once commit after commit takes over 1 s, the leader keeps one larger entry in flight, with a commit margin of
  up to 1.8 s that one quick commit does not end. A leader hands over only if its disk has trailed the others for half a
  second. It proposes nothing more once a commit has taken 2 s. The first requests still fail: the leader needs three
  slow commits to tell slow disks from a stall. A request also waits for the write in progress and for its own, so with
  writes of over 2.5 s no fix can answer every request in 5 s. Since then, a leader takes its commit margin from the
  writes that a majority has measured, so two slow writes are enough to learn it, and a new leader knows it from the
  start.
- **Cost:** After two stalls of over 1 s in a row, blocks close up to 1.8 s earlier for a second. A hand-over for a slow
  disk can come half a second later, in settlement too.
- **Test:** `TestDisksThatStayVerySlowServeAfterTheFirstCommits` and
  `TestALeaderWhoseStallEndsAMomentLaterKeepsTheLead`, which fail without the fix.
  `TestDisksThatTakeSecondsServeNothingInTime` is expected to fail. The tester's script still fails: 1,151 to 3,292 of
  about 20,000 requests got `outcome_unknown` or `unavailable`, against 9,356 before.
- **What remains:** When every write of the sequencers' disks begins to take over about 1.5 s, the requests of the first
  seconds get no receipt within 5 s, and some later ones too. With writes of over 1.8 s, few do.
- **Worse in release 5:** In two runs each of that script, in turn and on a busy host, release 4 gave no receipt for 178 and 334 of
  about 19,000 calls, and release 5 for 2,518 and 5,899. In the worst run, 614 requests also showed bug 6. The cause was not traced.
