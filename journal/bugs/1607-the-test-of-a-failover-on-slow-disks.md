# 1607. The test of a failover on slow disks did not have the shipped cut-off

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** It pinned a cut-off of 500 ms.
- **Cause:** With 320 ms, the leg left after its block was due.
- **Fix:** The test has the default again, and proposes 330 ms before the seal. The leg may leave late, but nothing may
  let its chain seal before it. An independent check has read the present test.
- **Cost:** none
- **Test:** `TestTheLastPromiseOfALeaderOutlastsAnElectionOnSlowDisks`
