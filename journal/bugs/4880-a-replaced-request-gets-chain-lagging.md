# 4880. A replaced request gets chain_lagging, and not nonce_too_low

- **State:** fixed
- **Found by:** [the schedule `final`](../runs/schedules-of-release-7.md), in one of 1,644 replaced requests. That call was not kept, so the cause is from reading.
- **How it showed:** A replaced request that arrived, or was sent again, while its chain lagged got `chain_lagging` until its replacement was final.
- **Cause:** The book asked whether a chain takes promises before it looked at nonces, and then preferred only a nonce that a final block has used.
- **Fix:** Under release 7's rules the reason is `nonce_too_low`, if a leg that is not in doubt has the nonce. No promise depends on it.
- **Cost:** None.
- **Test:** `TestAReplacedRequestIsToldSoWhileItsChainLags`, which fails without the fix.
