# 3463. A chain's orderly restart refuses requests whose blocks are open

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** At full load, the orderly restart of a chain without a standby can refuse some hundreds of requests as `unavailable`, although their blocks have not reached the usual cut-off (G30). No promise breaks.
- **No test:** The schedule `changes` shows it, which `make test` does not play.
- **Found by:** [the final check of release 6](../runs/final-check-of-release-6.md), in 3 of 14 restarts of chains
- **How it showed:** In an upgrade, quay's restart refused 284 requests of the bench and 2 of the checker, and skerry's 3. The checker's accepted only the next block, and were refused 30 to 90 ms
  before its cut-off. In another run, ferrow came back about 70 ms before a cut-off, and 1,555 of the bench's were refused. The checker's were served then.
- **Cause:** Not proven. A chain that has just started answers late, and its measured delay moves its cut-off forward. That does not explain ferrow's case well: its requests were held for about 150 ms, in which
  only some 600 accept only the next block. So other requests were probably refused too. The bench's history of that run was not kept.
- **Fix:** None was tried.
