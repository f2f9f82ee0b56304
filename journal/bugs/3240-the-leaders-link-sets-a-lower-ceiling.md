# 3240. On slow links, the leader carries less than in release 5

- **State:** partly fixed
- **Found by:** [runs on separate machines](../runs/machines-of-release-6.md)
- **Kind:** slow or stopped
- **Known issue:** The leader sends 2,300 bytes for each request, where release 5 sent as few as 300 under heavy load. So a link of 175 MB/s carries only 76,000 requests a second.
- **Expected to fail:** `TestTheLeadersLinkCarriesAnEntryOnce`, which counts the log's part of the bytes.
- **How it showed:** Of 100,000 requests a second, 56,000 and 53,000 were served. Release 5 reached about 85,000 on the same machines.
- **Cause:** There are two. [Frames take one path](../one-path.md), so the leader sends more. And once its commits took over 50 ms, it
  [placed entries anew at every cut-off](../where-the-time-goes-on-machines.md#the-fix), and left its links idle meanwhile.
- **Fix:** Late entries that recur keep a commit margin. With sequencers that lose 40% of their time, 96,000 to 99,000 are served, against mostly 78,000 to 92,000 before, and 91,000 to 97,000 by release 5.
- **Cost:** While commits are slow, blocks close up to 550 ms earlier, and large penalties may not be on sale.
- **Test:** `TestCommitsThatAreOftenSlowAreNotPlacedAnewAtEveryCutOff`, which fails without the fix.
- **Second attempt:** [Followers forwarded the legs](../the-leaders-link.md). That saved a quarter, and was undone for bug 4506.
- **What remains:** The bytes. The patches there reach 1,100, and make receipts 7% slower.
