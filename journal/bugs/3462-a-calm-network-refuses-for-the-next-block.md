# 3462. A calm network with an EVM chain refuses some requests for the next block

- **State:** open
- **Kind:** slow or stopped
- **Known issue:** At full load with an EVM chain and no fault, a few requests that accept only the next block get `unavailable`, and their senders' next ones `nonce_too_high`. That was 0.12% of the requests in 10 s (G41).
- **No test:** The schedule `final` shows it, which `make test` does not play.
- **Found by:** [the final check of release 6](../runs/final-check-of-release-6.md)
- **How it showed:** In second 6, 27 requests got `unavailable` after their only block had closed, and 469 got `nonce_too_high`. Like groups came in seconds 34, 54 and 118, near other nodes' faults.
- **Cause:** Not proven. All four are seconds in which the EVM chain seals. So it is probably what [3000](3000-a-leg-without-funds-holds-up-its-sender.md) has left: a leg without funds waits
  for that seal, and holds its sender's next requests over another chain's cut-off.
- **Fix:** None was tried.
