# 2181. An expired request stayed unknown for ever

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** By reading, and then in tests. After `outcome_unknown`, each repeat that got `promise_broken` or
  `pruned` in place of `expired` ended in `outcome_unknown` again.
- **Cause:** The clients let only `expired` rule out the copies, and could not tell this `pruned` from one that may hide a
  payment.
- **Fix:** The gateway marks it with `limitsPassed`. Both answers settle a request where `expired` would.
- **Test:** `TestWhatTakesThePlaceOfExpiredSettlesAnUnknownOutcome`, and its like in the SDK
- **Checked again:** Both clients at first kept such a request's old limits for the next call. Only the Go test covers that.
