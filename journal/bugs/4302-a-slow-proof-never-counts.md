# 4302. Where settlement's blocks are quick, a proof that takes eight of them never counts

- **State:** fixed
- **Found by:** `TestWipedNodesComeBackAfterPruningAndAReplayAgrees`, which failed once on three starved cores
- **How it showed:** An oracle gave no answer for two minutes. The process logged over 500 stalls of 0.3 to 1 s, and the test's blocks take 50 ms.
- **Cause:** We found it by reading, and it was [not all that ailed that test](../runs/failures-before-release-7.md). A node refused at once if its last proof had begun over eight blocks ago, even one that had just
  ended, and covered the query. So it never answered if every proof took that long.
- **Fix:** It refuses at once only when its last proof is also older than the 3 s for which a query may wait. Every such answer still needs a proof, and the node is still not ready.
- **Cost:** With blocks of under 375 ms, a node that is cut off holds queries for up to 3 s, as any other does.
- **Test:** `TestAProofCountsThoughItTakesLongerThanEightQuickBlocks`
