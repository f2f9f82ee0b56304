# 448. A leader whose lag comes and goes never makes way

- **State:** open
- **Found by:** an independent tester
- **How it showed:** The sequencers' leader heard its followers 400 and 650 ms late in turn, for half a second each. It
  kept the lead in three of three episodes of 14 s, in which up to 99 requests took over 2.9 s, against G17. A steady
  delay near the limit did the same.
- **Cause:** The fix of bug 404 lets that leader wait for 600 ms, and one round trip within the limit begins the wait
  anew. Settlement's leader does the same, with its wait of 3 s. Before that fix, this leader was replaced.
- **Fix:** None. We tried beginning the wait anew only once the leader had not lagged for 600 ms, which left it in place
  in six of six episodes. With 3 s it made way, but that caused bug 456, which is worse, and was undone. The fix of bug
  404 stays, because without its wait a delay on all links deposes the leader (bugs 403 and 427).
- **Cost:** none
- **Test:** `TestALeaderWhoseLagComesAndGoesMakesWay` is expected to fail.
- **Known issue:** A leader whose links are slow by about half a second, on and off, keeps the lead, and some requests
  then wait over 3 s. Hand over with `keelhaul admin`.
