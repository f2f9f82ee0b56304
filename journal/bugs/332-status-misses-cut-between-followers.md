# 332. `status` is green although the two followers cannot reach each other

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A firewall lacked the rule between two sequencers. `status` named no problem, and after a plain
  restart of the leader no sequencer led.
- **Cause:** A follower is ready if it keeps up with the leader, and `/status` said nothing of its other links.
- **Fix:** Sequencers and members list the peers that they have not heard for seconds, and `status` reports those that
  are ready. So the upgrade loop stops before that restart.
- **Cost:** none
- **Test:** `TestFollowersThatAreCutOffFromEachOtherSaySo`, and `TestProblems`, which fails without the fix. The
  tester's script now passes.
