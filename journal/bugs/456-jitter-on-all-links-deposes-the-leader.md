# 456. A delay that comes and goes on all links deposes the leader

- **State:** fixed
- **Found by:** an independent tester, who attacked a fix of bug 448
- **How it showed:** The delay between all sequencers moved between 130 and 280 ms every 0.7 s. The leader stepped down,
  and nothing was signed for 7 to 10 s. Settlement did the same.
- **Cause:** At each rise, the followers' reports are stale for a moment, so the leader seems to lag. That fix counted
  two such moments as one long lag.
- **Fix:** That fix is undone.
- **Cost:** Bug 448 was open again, and has since been partly fixed in another way.
- **Test:** `TestALeaderStaysWhenTheDelayOnAllLinksComesAndGoes`, which fails without the fix.
