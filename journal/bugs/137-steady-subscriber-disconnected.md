# 137. A subscriber that reads steadily is disconnected as if it had read nothing for 10 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** At 100 events a second, a subscriber was cut off after about 6,800 of 20,000 events.
- **Cause:** A write had one deadline of 10 s, and waited for the kernel to report room, which it does only once a third
  of its buffer is free.
- **Fix:** `poll.Conn.Drain` also tries to send at intervals, and its timeout counts only the time in which the kernel
  takes nothing.
- **Cost:** None.
- **Test:** `TestDrainOutlastsItsTimeoutWhileThePeerReads`, which fails without the fix. The tester's script now passes.
