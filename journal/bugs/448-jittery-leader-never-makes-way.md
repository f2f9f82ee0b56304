# 448. A leader whose lag comes and goes never makes way

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The sequencers' leader heard its followers 400 and 650 ms late in turn, for half a second each. It
  kept the lead in three of three episodes of 14 s, in which up to 99 requests took over 2.9 s, against G17. A steady
  delay near the limit did the same.
- **Cause:** The fix of bug 404 lets that leader wait for 600 ms, and one round trip within the limit begins the wait
  anew. Settlement's leader does the same, with its wait of 3 s. Before that fix, this leader was replaced.
- **Fix:** Since the fix of bug 451, the wait need not outlast a delay on all links, and it is now 400 ms. On real
  processes that leader made way in three of three episodes, and in none of three without the fix. The delays of bug 456
  brought no election. Shorter lags still begin the wait anew. We had tried beginning it anew only once the leader had
  not lagged for 600 ms, which left it in place in six of six episodes. With 3 s it made way, but that caused bug 456,
  which is worse, and was undone.
- **Cost:** A single lag of the leader that lasts for 400 to 600 ms now brings an election.
- **Test:** `TestALeaderThatLagsForHalfOfEverySecondMakesWay`, which fails without the fix.
  `TestALeaderWhoseLagComesAndGoesMakesWay`, with shorter lags, is expected to fail.
- **Known issue:** A leader whose links are slow by about half a second, again and again but for under 400 ms at a time,
  keeps the lead, and some requests then wait over 3 s. Hand over with `keelhaul admin`.
