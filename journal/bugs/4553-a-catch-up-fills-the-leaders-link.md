# 4553. A follower's catch-up fills the leader's link

- **State:** partly fixed
- **Found by:** [runs on separate machines](../runs/machines-of-release-7.md)
- **Kind:** slow or stopped
- **Known issue:** If the leader's link is full, a follower that catches up takes over half of it (G16). At 87 MB/s, service fell from 55,000 requests a second to about 22,000 for 9 s, and once more to 7,000 at its end.
- **Expected to fail:** `TestEntriesFromMemoryYieldWhileTheLeadersLinkIsFull`. The rates need separate machines.
- **How it showed:** A follower came back after 8 s, in a flood, on links of 87 MB/s. Of 56,000 a second, 3,000 to 9,000 were served for 8 s, and the lead moved twice.
- **Cause:** Old entries leave at 200 MB/s or more, with 32 MiB in flight over eight connections, whatever the link carries.
- **Fix:** While the leader's round trip is 10 ms over its least, old entries leave at 1.5 times the log's growth, or at 10 MB/s, unless commits need that follower. In one run, 17,000 to 25,000 were then served, and the lead stayed.
- **Cost:** On a full link the network is longer without a spare. That catch-up took 8.8 s, and outlasted the flood. So service was normal 6 s after the flood, against 1 s in a run without the fix. That one served 1,000 to 13,000 a second meanwhile, had a gap of 1,120 ms against 363, and served 4% less in all.
- **Test:** `TestACatchUpYieldsToNewEntriesWhileTheLeadersLinkIsFull`, which fails without the fix.
- **What remains:** The last 32 MiB, which raft sends from memory, have no pace, and nor has a checkpoint. Our guess is that the former cause the second dip. The other follower could send all of it.
