# 401. With round trips of 140 to 220 ms between the sequencers, a failover can take over 3 s

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** All links between the sequencers had the same delay, and the leader was killed. Of nine gaps between
  receipts, five were over 3 s with a round trip of 220 ms, three with 200 ms, and one, of 3.9 s, with 140 ms. Each run
  also broke 52 to 212 promises, which the tester's checker put down to bugs 19 and 225. With 40 ms the gaps were at most
  0.63 s.
- **Cause:** Both survivors campaign within one link's delay, so the first vote splits. The wait that keeps a split from
  repeating (bug 389) applies only to round trips of over 150 ms. Above that, one split and its back-off come on top of
  the round trips of a new term. Settlement has the same code.
- **Fix:** Of two replicas whose pre-votes cross, one gives up, and a new leader takes requests three round trips
  sooner. Simulated failovers take 1.5 s at 220 ms and 2.6 s at 400 ms. Seals wait meanwhile, so no promise breaks. Bug
  389 has what remains over still slower links. See [one-judge.md](../one-judge.md).
- **Cost:** none
- **Test:** `TestAFailoverBetweenRegionsTakesAtMostThreeSeconds`,
  `TestAFailoverBetweenContinentsTakesAtMostThreeSeconds`, `TestAFailoverBetweenRegionsWithALongTimeoutTakesOneTerm` and
  `TestAFailoverBetweenDistantSequencersBreaksNoPromise`.
