# 20. An overload after an outage may never end

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A leader whose host withheld half its cores kept the lead, and 189,456 requests went unanswered.
- **Cause:** A leader hands over for a slow disk, a stale status or lost gateways, but nothing measures its processor.
- **Fix:** Each sequencer reports how much processor time its host withholds. A leader that has lost over a quarter of
  its cores for 3 s hands over to a follower that loses less than half as much. A shortage that the kernel does not
  count as stolen, such as from another program or a quota, is still not noticed. A busy event loop is no sign of it,
  because in plain overload every leader's is busy, and G16 promises no election. Nor is slower work than the
  followers': the leader competes with its own signing and its gateways' traffic.
  `workloads/overload.json` on five cores gave no election. Its audit did find a gap of 24 s, but in that time the load
  generator itself sent over 10 s late, and so counted every request as unanswered.
- **Cost:** A field in a message between sequencers.
- **Test:** `TestALeaderWhoseHostWithholdsItsCoresHandsOver`, which fails without the fix.
  `TestALeaderThatIsShortOfCoresKeepsTheLead` is expected to fail. We had no starved host on which to repeat the first
  run.
- **Known issue:** A leader that is short of processor time because of other programs on its machine, or of a quota,
  keeps the lead, and the network can stay overloaded until the operator hands over.
