# 488. During an upgrade, a restart just after an override leaves no leader

- **State:** open
- **Found by:** an independent tester, who attacked the fix of bug 435
- **How it showed:** Two sequencers ran e44c46c, and one this version. Seconds after an override, the new one was
  restarted, and then all. Nobody led in 3 runs of 3, until the other two were upgraded. Nothing was lost.
- **Cause:** From reading the code: since the fix of bug 453, a book's time counts the blocks that an override has
  skipped. A candidate of e44c46c compares that with its own time, which lacks them.
- **Fix:** None was tried. The fix of bug 453 stays, because that bug needed no upgrade, and did not end with one.
- **Cost:** none
- **Test:** `TestAVoterTellsItsTimeAfterAnOverrideAsTheLastVersionCountsIt` is expected to fail. It shows the cause,
  since the simulation cannot run an earlier version.
- **Known issue:** If an override is ordered during an upgrade from e44c46c, and all sequencers restart before the
  chains have reopened, nobody may lead. The older sequencers falsely log that another has gone on since their history
  ended. Upgrade them too, and empty no disk.
