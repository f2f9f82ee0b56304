# 3340. A follower that is short of cores makes a failover take seconds

- **State:** open
- **Found by:** [a surge on separate machines](../runs/machines-of-release-6.md#the-surge)
- **Kind:** slow or stopped
- **Known issue:** A follower that is short of cores falls behind in a surge, and the leader does not wait for it. If the leader then dies, no receipt comes until
  that follower has caught up. That took 6.2 s in one run (G17).
- **No test:** It was seen once, and needs a machine that is too slow for the load.
- **How it showed:** The leader was killed while it served 150,000 requests a second. Its successor was elected within 0.2 s, and served 5.7 s later. The audit failed for that gap alone. No promise broke.
- **Cause:** The third sequencer's host withheld 4 of its 8 cores. Its event loop was always busy, nine tenths of it in the book, and its log was 1,100 entries behind.
  It took in about 70 MB/s, far below the 400 that G17 asks for. We did not find out whether its loop or its link set that rate.
- **Fix:** None. A follower whose acknowledgement is needed could leave its book alone until its log is whole. Or the leader could refuse load that its slowest follower cannot keep up with, which lets one slow machine slow all.
  [The leader's grants](../grants.md) could do the latter, but G58 forbids it: no receipt waits for a slow follower. So the former is the fix that is left to try.
