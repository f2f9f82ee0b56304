# 304. A leader that hears its followers seconds late keeps the lead, if they are over 120 ms from each other

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** All links between sequencers took 130 ms each way, and the leader's grew to 3 s. No request got a
  receipt.
- **Cause:** The fix of bug 288 made way only for a replica with a round trip of at most one election timeout.
- **Fix:** Beyond 900 ms, where a leader can serve nobody, it makes way for a replica with a round trip of up to 300 ms.
  Over longer links the simulation ended no election with the default timeout, so such a network needs a longer one, with
  which these limits grow. Beyond 300 ms the leader therefore stays. Since the fix of bug 389, elections do end over
  such links, but this limit has not been raised. In practice the two limits are 1.1 s and 375 ms, because a heartbeat
  interval lasts 15 ms (bug 391).
- **Cost:** A new field in a message. With round trips of 300 to about 350 ms, a useless leader may step down although
  no election ends.
- **Test:** `TestALeaderThatHearsItsFollowersTooLateIsReplacedOverDistantLinks`, which fails without the fix. The
  tester's script now passes. `TestALeaderThatHearsItsFollowersTooLateStaysOverVeryDistantLinks` is expected to fail.
- **Known issue:** If the round trip between the sequencers is over 375 ms, a leader that hears the others seconds late
  keeps the lead and serves nobody. Such a network needs a longer `election` timeout.
