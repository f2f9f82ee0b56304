# 484. Short stalls between the followers keep a leader that serves nobody

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 451
- **How it showed:** The leader heard its followers 1.2 s late, and the link between them stalled for 110 ms in every
  200 ms. The leader stayed, and there was no receipt for the whole 12 s, in four of four episodes.
- **Cause:** With that fix, a follower whose peer's status was overdue reported its round trip to the lagging leader
  instead. Each such report began the leader's wait anew.
- **Fix:** A replica withholds its round trip only while every peer's status is overdue, the leader's too. Stalls on
  all of both followers' links at once still begin the wait anew, as the lags of bug 448 do.
- **Cost:** A part of bug 451 is back. With `election = "1s"`, an independent tester delayed only what the followers
  send, by 550 to 600 ms. The leader stepped down in 4 of 4 episodes, with 5.6 s between receipts, and in none without
  this fix. The fix stays, because this bug stopped all receipts, at the default tuning.
- **Test:** `TestALeaderThatLagsMakesWayAlthoughTheLinkBetweenItsFollowersStalls`, which fails without the fix.
