# 1569. A successor forgot pauses and `finish-upgrade`

- **State:** fixed
- **Found by:** an independent check, by reading
- **How it showed:** A paused chain reopened, and old rules came back.
- **Cause:** Only lost disks held them.
- **Fix:** Both commands write `notes.json`, which `recover` reads. The successor of a network of release 4 begins under
  release 5 in any case.
- **Cost:** No node of such a successor can go back to release 4.
- **Test:** `TestAPauseAndItsEndOutliveAllLogs`, `TestASuccessorBeginsUnderTheReleaseThatOnlyLostBlocksHadStarted`
