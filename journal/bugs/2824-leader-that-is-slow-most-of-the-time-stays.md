# 2824. A leader that is slow most of the time stays, if it has quick moments

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** In the simulation, a leader was 60 ms away for 1 s in every 1.4 s, and still led after 24 s, among three sequencers and among five.
- **Cause:** One quick sample holds a floor down for 400 ms, and time in which no peer is ahead counts twice.
- **Fix:** The 400 ms for which a floor stays down no longer count against a peer, and the time after them counts once.
- **Cost:** Quick moments still hide a gain of under 16 ms, and any gain if they come every 400 ms. That is what noise looks like.
- **Test:** `TestALeaderThatIsSlowMostOfTheTimeMakesWay`.
