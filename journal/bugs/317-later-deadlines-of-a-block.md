# 317. A restarted chain waits out the later deadlines of a block

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a test, a chain that restarted without sequencers just after a block's earliest deadline waited
  15 s, past the deadline of a bundle in that block.
- **Cause:** The fix of bug 257 kept only the earliest deadline of a block.
- **Fix:** Legs also carry their block's latest deadline, and the chain does not wait between the two. A sequencer's
  checkpoint does not have that deadline, so the chain keeps the highest that it was ever sent.
- **Cost:** A new field in `Legs`, and in a chain's log, which the earlier version cannot read.
- **Test:** `TestARestartedChainDoesNotWaitOutTheLaterDeadlinesOfABlock`, which fails if the chain looks only at the
  earliest.
