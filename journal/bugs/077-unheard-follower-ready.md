# 77. A follower that the leader cannot hear stays ready

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** It was 8,200 promises behind while `/readyz` gave 200, and restarting the other follower stopped
  the network.
- **Cause:** The follower learned the leader's commit index only from entries, and got none.
- **Fix:** It now takes that index from every envelope. The envelope also says whether the leader hears the follower, so
  the follower is not ready even on an idle network.
- **Cost:** The wire version is 7.
- **Test:** `TestAFollowerThatTheLeaderCannotHearIsNotReady`, which fails without the fix. The tester's script now
  passes.
