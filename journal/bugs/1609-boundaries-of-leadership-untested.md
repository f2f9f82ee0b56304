# 1609. No test had the boundaries at which a leader makes way

- **State:** fixed
- **Found by:** an independent review of the tests
- **How it showed:** The simulation tried 950 and 2,200 ms, where an earlier test had tried 1,000 and 2,000.
- **Cause:** Simulated disks add to every round trip.
- **Fix:** A unit test has both boundaries to the microsecond. At exactly twice another's delay the leader stays,
  whereas the earlier test had it make way.
- **Test:** `TestALeaderIsOutbidExactlyBeyondTheTolerableDelayAndTwiceAnothers`
