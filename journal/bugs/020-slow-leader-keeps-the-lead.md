# 20. An overload after an outage may never end

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** A leader whose host withheld half its cores kept the lead, and 189,456 requests went unanswered.
- **Cause:** A leader hands over for a slow disk, a stale status or lost gateways, but nothing measures its processor.
- **Fix:** Each sequencer measures the cores that it could have: those that it uses, and the idle ones within its quota.
  A leader that has used over four fifths of them for 3 s makes way for a follower with about half as many again. On
  real processes, a leader that shared one core with four busy loops handed over after 3.1 s. See
  [one-judge.md](../one-judge.md).
- **Cost:** A field in a message between sequencers. Only quotas of control groups of version 2 are read.
- **Test:** `TestALeaderThatIsShortOfCoresHandsOver` and `TestSpareCoresAreTheIdleOnesThatTheProcessMayUse`.
