# 1384. After a 15 s outage of a chain's node, its reads stayed down

- **State:** fixed
- **Found by:** an independent check of `16cebb7f`, on real processes
- **How it showed:** Under 700 polls a second, which it had served in 4 ms, every read got `unavailable` for as long as the
  load went on.
- **Cause:** Once the queue of reads was as long as their timeout, each began with no time left and was canceled. That
  closed its connection, so the next needed a handshake. Held polls came back every 500 ms, and kept the queue long.
- **Fix:** A relayed read, to a chain or an oracle, gives up its wait once only a fifth of its time is left. A poll's pause
  is an eighth of its age, from 0.5 to 4 s.
- **Cost:** After a long outage a held poll is answered up to 4 s late, not 0.5 s. A read that has waited for 4 of its 5 s
  is refused.
- **Test:** `TestAQueueThatIsLongerThanItsCallersWaitStillFinishesWork`.
