# 448. A leader whose lag comes and goes never makes way

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The sequencers' leader heard its followers 400 and 650 ms late in turn, for half a second each. It
  kept the lead in three of three episodes of 14 s, in which up to 99 requests took over 2.9 s, against G17. A steady
  delay near the limit did the same.
- **Cause:** The fix of bug 404 lets that leader wait for 600 ms, and one round trip within the limit began the wait
  anew. Settlement's leader had the same mistake, with its wait of 3 s.
- **Fix:** The wait begins anew only once the leader has not lagged for 3 s. A leader still steps down only at a moment
  when it lags. A memory of 600 ms was tried first, and left the leader in place in six of six episodes.
- **Cost:** Two short lags can bring an election, if the second begins within 3 s of the first's end.
- **Test:** `TestALeaderWhoseLagComesAndGoesMakesWay`, which fails without the fix. The tester's script now passes.
  With a steady delay of 500 ms, which is at the limit, the leader made way in three of three episodes. In one of them,
  with two networks on three cores, 12 of 1,641 requests took over 2.9 s.
