# 404. With an election timeout of 1 s, a leader that lags holds requests up for over 3 s

- **State:** open
- **Found by:** an independent tester
- **How it showed:** With `election = "1s"`, the sequencers' leader heard the others 1.5 s late. The gap between receipts
  was 3.2 s, and had been 1.6 s before the fix of bug 403. With a lag of 1.1 s, that leader served nobody for up to the
  whole 10 s of the fault, before that fix too.
- **Cause:** That fix lets a leader wait for up to three timeouts, which suits settlement. At a timeout of 1 s, it is all
  the time that a failover of the sequencers has. By reading, a lag near the timeout does not count as lagging at all.
- **Fix:** None has been tried. Only settlement should wait. The fix of bug 403 stays, because that bug stopped
  settlement for over 10 s at the default settings.
- **Cost:** none
- **Test:** `TestALeaderWithALongTimeoutThatLagsMakesWayInTimeForAFailover`, which is expected to fail.
