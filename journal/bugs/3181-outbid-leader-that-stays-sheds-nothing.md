# 3181. Behind a leader that is outbid now and then, and stays, a flood is not shed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In the gateway's model, the leader said that it was outbid for 50 ms in every 250. After 7 s a flood was still
  refused only once it had waited for 2 s, and a light client waited 425 ms (G16). We did not see a real leader do so.
- **Cause:** Each such heartbeat gave the backlog its time to grow anew. But a small gain that comes and goes never moves the lead. And
  requests that were refused as overdue made room for others, so a queue of 2 s took many seconds to shrink.
- **Fix:** One backlog is excused for at most 3 s. What leaves it as overdue lowers the size that it may have.
- **Cost:** A second slow leader is not excused, if the backlog of the first still stands after 3 s.
- **Test:** `TestAFloodIsShedIfAnOutbidLeaderStays`, which fails without the fix, and with only its first half.
