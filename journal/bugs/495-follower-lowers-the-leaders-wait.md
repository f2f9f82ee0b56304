# 495. A follower that was cut off lowers the leader's wait, and the leader replaces final blocks

- **State:** fixed
- **Found by:** an independent tester, who attacked a fix of bug 493
- **How it showed:** In the case of bug 493, a follower was cut off for 6 s, and the member on the newer disk was killed
  during the fetch. The leader replaced final blocks in 10 of 17 trials, and in none of 6 before that fix.
- **Cause:** The follower had missed the leader's word to wait for block 38. It fetched the leader's 20 blocks, and told
  all members to wait for those, which replaced the higher number.
- **Fix:** That fix is undone.
- **Cost:** Bug 493 is open again.
- **Test:** None of its own, since the code that had this bug is gone. The test of bug 493 fails if that fix returns.
