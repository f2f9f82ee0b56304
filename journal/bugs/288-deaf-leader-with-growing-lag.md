# 288. A leader that hears its followers later and later keeps the lead

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The delay from the followers to the leader grew to 3 s. No request got a receipt, while both
  followers were healthy.
- **Cause:** The fix of bug 134 counted the time since a follower's last message, and not that message's age.
- **Fix:** Replicas measure their round trips. A leader whose round trip to a majority is over five election timeouts
  steps down, if a replica that could lead has quick ones. This holds for settlement too. If all links are slow, the
  leader stays.
  Bug 304 showed that this was not enough, and changed it.
- **Cost:** New fields in a message.
- **Test:** `TestALeaderThatHearsItsFollowersLaterAndLaterIsReplacedIfOthersDoBetter`, which fails without the fix. The
  tester's script now passes.
