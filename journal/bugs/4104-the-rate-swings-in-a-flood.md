# 4104. In a flood, the rate that is served swings, and answers take up to 7 s

- **State:** partly fixed
- **Kind:** slow or stopped
- **In short:** In a flood, the rate that is served swings, and the first requests wait.
- **Known issue:** Beyond the capacity of separate machines, the rate served varies by up to a quarter from second to second, and a flood's first requests can wait over a second (G16).
- **Expected to fail:** `TestAFloodsFirstRequestsWaitAtMostASecond`. The swing takes a flood on separate machines.
- **Found by:** an independent check on separate machines
- **How it showed:** With 90,000 a second offered for a minute, about 62,000 were served, while the leader was half idle.
- **Cause:** A gateway took all of a flood's first half second or more, whatever the leader could do, and so made a queue of seconds. And each gateway guessed
  its own budget, so that some served twice as much as others. We have not shown which part of the swing was the hosts'.
- **Fix:** [The leader grants](../grants.md) each gateway its share, and bounds its backlog. On separate machines, the receipts' p99 in a flood fell from 1.4 to 2.0 s to
  under 0.9, and a failover made no dip on full links.
- **Cost:** A burst of more than 700 ms of work that lasts for over 300 ms is now refused in part.
- **Test:** `TestNoAnswerTakesSecondsAsAFloodBegins`, `TestAFloodIsServedEvenlyAlsoAcrossAFailover`, `TestADistantGatewayGetsItsShareOfAFlood` and
  `TestGrantsDoNotCollapseOnAStarvedHost`, which all fail without the fix.
