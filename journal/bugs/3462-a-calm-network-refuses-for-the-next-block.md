# 3462. A calm network with an EVM chain refuses some requests for the next block

- **State:** partly fixed
- **Kind:** slow or stopped
- **Known issue:** At full load with an EVM chain and no fault, release 6 refused 0.12% of the requests in 10 s, beginning with some that accept only the next block (G41). The likely cause is fixed, but that run was not repeated.
- **No test:** The schedule `final` shows it, which `make test` does not play.
- **Found by:** [the final check of release 6](../runs/final-check-of-release-6.md)
- **How it showed:** In second 6, 27 requests got `unavailable` after their only block had closed, and 469 got `nonce_too_high`. Like groups came in seconds 34, 54 and 118, near other nodes' faults.
- **Cause:** Not proven. All four are seconds in which the EVM chain seals. So it is probably what [3000](3000-a-leg-without-funds-holds-up-its-sender.md) has left: a leg without funds waits
  for that seal, and holds its sender's next requests over another chain's cut-off.
- **Fix:** Bug 3000's fix shortened that wait, which still took up to 300 ms before each seal. Now a request that uses a nonce of the one without
  funds passes it with any fee, as on Ethereum, which would have refused that one at once. A request with a later nonce counts on it, and still waits.
- **Measured:** 600 requests a second from 20 busy senders, 3% of them overspending, for 25 s on crowded cores, twice each. The median of the p99s
  of each 2 s fell from 85 and 52 ms to 15 and 13. Neither build refused a request there, so the refusals themselves were not reproduced.
- **Cost:** The request that is passed gets `nonce_too_low`, and not `insufficient_funds`, even if a contract had sent its funds.
- **Test:** `TestARequestWithoutFundsHoldsUpNoneThatUsesItsNonceAgain`
