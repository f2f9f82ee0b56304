# 453. Just after an override, a disk that it gave up keeps restarted sequencers from serving

- **State:** fixed
- **Found by:** the simulation, in 6 of 100,000 seeds
- **How it showed:** An override went on without a sequencer that was down or cut off. Most sequencers restarted seconds
  later, before any chain had reopened, and that one returned. No leader was elected again.
- **Cause:** Since the fix of bug 331, a candidate's log must reach the time of every voter's book, measured by the
  first open blocks. An override does not move those, so the book that it gave up could be the later one.
- **Fix:** A book's time counts the blocks that an override has skipped, which lie beyond all that a lost book can have
  opened.
- **Cost:** A disk of a lost history that ends just after an override counts as later by that many blocks, which is
  under a minute. A sequencer of commit e44c46c does not count those blocks. That is bug 488.
- **Test:** `TestRegressions` plays the six seeds, which fail without the fix. The bug was not shown on real processes.
