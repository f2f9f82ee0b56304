# 1841. An admitted request whose expiry outlasts the oracles' retention gets `expired`

- **State:** open
- **Found by:** an independent check
- **How it showed:** With a retention of 20 s and an expiry of 180 s, a promise broke, was paid, and was pruned. A repeat just
  after the expiry was told that no copy had been admitted. None of its transactions was in a block.
- **Cause:** The gateway checks that the record covers the last moment at which the request could be admitted, but not the first.
- **Fix:** None is made. A request does not say when it was first sent. To answer `pruned` whenever the record has lost its start would
  end `expired` on every network without an archive. A cure needs a bound on how far ahead an expiry may lie.
- **Test:** `TestARequestWhosePromiseWasPrunedBeforeItsExpiryIsNotCalledExpired`, which is expected to fail.
