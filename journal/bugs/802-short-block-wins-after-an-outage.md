# 802. After an outage of settlement, the node that lacks legs can win with its short block

- **State:** fixed
- **Found by:** an independent check of standbys, on real processes
- **How it showed:** All members were paused for 5.5 s, while one node of a chain was cut off from the sequencers. Its twin
  had every leg, but had to rebuild when the members resumed. That chain's promises of 7 s broke, and were paid.
- **Cause:** A node without sequencers seals once a fresh status shows that its twin has no more legs. But a member that
  resumes may answer one node's waiting questions before it reads the other's, so a fresh status can carry an old word.
- **Fix:** After half a second without a status, a node assumes for one second that its twin may have more.
- **Cost:** Without sequencers, a seal after such an outage comes a second later.
- **Test:** `TestTheFirstStatusesAfterAnOutageLetNoShortBlockWin`.
