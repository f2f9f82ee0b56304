# 1841. An admitted request whose expiry outlasts the oracles' retention gets `expired`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With a retention of 20 s and an expiry of 180 s, a promise broke, was paid, and was pruned. A repeat just
  after the expiry was told that no copy had been admitted. None of its transactions was in a block.
- **Cause:** The gateway checks that the record covers the last moment at which the request could be admitted, but not the first.
- **Fix:** The record must reach back to one grace period before the request's limits end. For a promise that was made
  earlier still, and broke, the book keeps the request's ID for good, in a Bloom filter (`admission/early.go`). If
  either is in doubt, the answer is `pruned`. A bound on expiries would have refused requests that work today. The
  filter starts at `finish-upgrade`. Bug 1902 has the case of an override.
- **Test:** `TestARequestWhosePromiseMayBePrunedOrLostIsNotCalledExpired` and
  `TestTheBookRemembersABrokenPromiseWhoseRequestExpiresMuchLater`, which fail without the fix.
- **Cost:** 64 KiB in each checkpoint of the book, once such a promise has broken. After 10,000 of them, one expired
  request in 6,000 gets `pruned` on a pruned network with no archive, and after 100,000 one in 12.
