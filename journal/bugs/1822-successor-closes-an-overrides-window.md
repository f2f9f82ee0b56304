# 1822. A successor closed the window of a receipt that an override had lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After a change of keys, or with `--fund`, a claim that was good for 7 days got `claim_expired` seconds
  after the succession.
- **Cause:** Skipped numbers could be claimed late only with the keys that the fund does not limit.
- **Fix:** The inheritance has the open skips, which bind each key that they bound before.
- **Cost:** An optional item in the inheritance.
- **Test:** `TestAnOverridesWindowStaysOpenInASuccessorForAKeyThatTheFundLimits`
