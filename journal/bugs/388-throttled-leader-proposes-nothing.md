# 388. A leader that is stopped for 85 ms of every 100 keeps the lead, and proposes nothing

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The leader's process was stopped for 85 ms and ran for 15 ms, again and again, as under a processor
  quota. Nobody got a receipt for the 8 s that this lasted, and there was no election.
- **Cause:** After a pause of over 80 ms, a leader proposes nothing for 25 ms, so that the chains can answer its pings.
  Each further pause began that wait anew, so it never ended. Raft's heartbeats still left in time.
- **Fix:** A pause within the wait does not begin another. The tester's longest gap between receipts is now 200 ms.
- **Cost:** If that second pause is long, the requests that waited through it can get `chain_lagging`.
- **Test:** `TestALeaderThatRunsOnlyInShortTurnsStillPromises`, which fails without the fix.
