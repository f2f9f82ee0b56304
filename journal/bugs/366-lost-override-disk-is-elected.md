# 366. A sequencer's disk of a lost history is elected if that history had an override

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The network went back to a backup from before an override, and served. One sequencer later got its
  earlier disk back, and all restarted. That disk won, replaced the other two books, and 28 positions were signed twice.
- **Cause:** The fix of bug 331 left out of its comparison every book from before the candidate's last override. The
  witnesses did not help, since an override's numbers outrank all that they know.
- **Fix:** The candidate's log must reach the time of every voter's book. A book that an override gave up ended before
  that override, so it needs no exception.
- **Cost:** If an override got no further than its election, and a disk that it gave up is back when all restart, they
  wait for the operator.
- **Test:** `TestADiskOfALostHistoryWithAnOverrideIsNotElected`, which fails without the fix.
