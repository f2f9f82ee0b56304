# 4880. A replaced request gets chain_lagging, and not nonce_too_low

- **State:** open
- **Kind:** wrong answer
- **Known issue:** A replaced request that arrives, or is sent again, while its chain lags gets `chain_lagging`, and not `nonce_too_low`, until its replacement is final (G12). It gets no promise.
- **Found by:** [the schedule `final`](../runs/schedules-of-release-7.md), in one of 1,644 replaced requests. That call was not kept, so the cause is from reading.
- **Cause:** The book asks whether a chain takes promises before it looks at nonces, and then prefers only a nonce that a final block has used.
- **Fix:** [A patch](../replaced-while-lagging.patch) changes the reason under release 7's rules, if a leg that is not in doubt has the nonce. The tests of the sequencer and the gateway pass with it.
  It came too late for the simulation and the end-to-end tests, some of which expect `chain_lagging`, and so is not applied.
- **Test:** `TestAReplacedRequestIsToldSoWhileItsChainLags`, which is expected to fail.
