# 20. An overload after an outage may never end

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** A leader whose host withheld half its cores kept the lead, and 189,456 requests went unanswered.
- **Cause:** A leader hands over for a slow disk, a stale status or lost gateways, but nothing measures its processor.
- **Fix:** Not attempted. A busy event loop alone is no reason to hand over: in plain overload every leader's is busy,
  and G16 promises no election. A fix must compare the replicas' speed at the same work.
- **Cost:** none
- **Test:** `TestALeaderThatIsShortOfCoresKeepsTheLead` is expected to fail.
- **Known issue:** A leader whose machine is short of processor time keeps the lead, and the network can stay overloaded
  until the operator hands over.
