# 488. During an upgrade, a restart just after an override leaves no leader

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 435
- **How it showed:** Two sequencers ran e44c46c, and one this version. Seconds after an override, the new one was
  restarted, and then all. Nobody led in 3 runs of 3, until the other two were upgraded. Nothing was lost.
- **Cause:** From reading the code: since the fix of bug 453, a book's time counts the blocks that an override has
  skipped. A candidate of e44c46c compares that with its own time, which lacks them.
- **Fix:** [Settlement issues the eras](../eras.md), so voters no longer compare their books' times. The upgrade to that
  version stops all nodes once.
- **Cost:** none
- **Test:** `TestADiskOfALostHistoryIsNotElectedWhenAllSequencersRestart`, which the comparison had served.
