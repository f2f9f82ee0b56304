# 427. When all links between the sequencers become slow at once, there are no receipts for 7 s or more

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** The delay between all three sequencers rose at once. With 280 and 300 ms each way, there was no
  receipt for 8.1 and 9.0 s. Then service went on over those links. Shorter delays sometimes do the same: one
  episode at 200 ms had a gap of 6.4 s, and one at 250 ms of 2.0 s. No promise broke.
- **Cause:** The leader hears nobody for one delay, and has no heartbeat answered for two, and so steps down (see bug
  403). The election runs over the slow links. The new leader
  then began with no commit margin, and placed its first requests anew several times until it had found one.
- **Fix:** A leader that hears no majority releases its followers, and steps down only after four timeouts. Over slow
  links it is back before their pre-votes are, so there is no election. The simulated gap at 320 ms fell from 7.1 to 1.9
  s. Bug 389 has what remains over still slower links. See [one-judge.md](../one-judge.md).
- **Cost:** none
- **Test:** `TestASuddenDelayOnAllLinksHoldsRequestsUpForAtMostThreeSeconds` and
  `TestALeaderStaysWhenAllLinksBecomeSlowAtOnce`.
