# 448. A leader whose lag comes and goes never makes way

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The sequencers' leader heard its followers 400 and 650 ms late in turn, for half a second each. It
  kept the lead in three of three episodes of 14 s, in which up to 99 requests took over 2.9 s, against G17. A steady
  delay near the limit did the same.
- **Cause:** The fix of bug 404 lets that leader wait for 600 ms, and one round trip within the limit begins the wait
  anew. Settlement's leader does the same, with its wait of 3 s. Before that fix, this leader was replaced.
- **Fix:** The time for which a leader is outbid adds up, and good times count against it only by half. The patience is
  150 ms, since it need no longer outlast stale reports. See [one-judge.md](../one-judge.md).
- **Cost:** none
- **Test:** `TestALeaderWhoseLagComesAndGoesMakesWay`, `TestALeaderThatLagsForHalfOfEverySecondMakesWay` and
  `TestALeaderStaysWhenTheDelayOnAllLinksComesAndGoes`.
