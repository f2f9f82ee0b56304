# 244. Restarting a follower under load closes blocks early, which refuses bundles

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** Under 20 MB/s of requests, two of three restarts of a follower made blocks close 3 s before their
  seal. An `eth_sendBundle` that allows only the open block then gets `block_full`, against G30. We saw the early
  cut-off in a build that reported it, and sent no such bundle.
- **Cause:** The fix of bug 15. A restarted follower becomes trusted at its barrier, and is then behind by what was
  committed while it caught up.
- **Fix:** A restarted follower closes no block early until it has kept up once, or has been trusted for 5 s.
- **Cost:** For those moments, the loss of the leader can break its last promises, as it can while the follower is still
  suspect (bug 15).
- **Test:** `TestTheRestartOfAFollowerClosesNoBlockEarly`, which fails without the fix.
