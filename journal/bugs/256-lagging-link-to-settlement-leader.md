# 256. If only settlement's leader has a lagging link from the chains, kept promises are paid as broken

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 33 s of delay on that link, 169 kept promises were paid, and every request got
  `chain_lagging`. With the link cut, all was well. A lag from the sequencers made requests `unavailable`.
- **Cause:** The fix of bug 65 measured the time since the leader's last answer. A link that lags delivers a steady flow
  of answers, so the chains and sequencers went back to it.
- **Fix:** A status repeats the time of its question, and the link counts as working only if the leader has answered a
  question of the last 500 ms. Otherwise a chain posts to the member that has answered the newest question.
- **Cost:** A new field in two messages. With a round trip of over 400 ms, the followers pass on questions all the time.
- **Test:** `TestAChainPostsOverTheLinkToSettlementThatLagsLeast` and
  `TestASequencerWhoseLinkToSettlementsLeaderLagsAsksThroughTheFollowers`, which fail without the fix. The tester's
  script now passes.
