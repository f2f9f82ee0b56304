# 427. When all links between the sequencers become slow at once, there are no receipts for 7 s or more

- **State:** partly fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** The delay between all three sequencers rose at once. With 280 and 300 ms each way, there was no
  receipt for 8.1 and 9.0 s. Then service went on over those links. Shorter delays sometimes do the same: one
  episode at 200 ms had a gap of 6.4 s, and one at 250 ms of 2.0 s. No promise broke.
- **Cause:** The leader hears nobody for one delay, and has no heartbeat answered for two, and so steps down (see bug
  403). The election runs over the slow links. The new leader
  then began with no commit margin, and placed its first requests anew several times until it had found one.
- **Fix:** A new leader, or one whose entry is late, takes its commit margin from the round trip that the replicas
  measure, if that is over 75 ms. With the fix of bug 401, the gaps are 6.2 to 6.9 s. The election stays: until the late
  messages arrive, the leader cannot tell this fault from a cut link, for which G18 allows only 500 ms.
- **Cost:** Over such links, blocks close earlier from a leader's first entry on, and not only after its first late ones.
- **Test:** `TestANewLeaderOverSlowLinksDoesNotPlaceItsFirstRequestsAnew`, which fails without the fix.
  `TestASuddenDelayOnAllLinksHoldsRequestsUpForAtMostThreeSeconds` is expected to fail.
- **Known issue:** If all links between the sequencers become slower at once, by over about 150 ms each way, an election
  may follow, and there are then no receipts for up to 7 s.
