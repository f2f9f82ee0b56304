# 169. BondSlashed and PromisesBroken fire for an old incident

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a full stop, an oracle on an empty disk came up first. Both alerts then fired, with the
  totals unchanged.
- **Cause:** The rules took the totals of nodes that were still catching up. The rule for Debt did too.
- **Fix:** The three rules count only nodes that are ready.
- **Cost:** A loss is reported only once some oracle or member is ready.
- **Test:** `TestPrometheusTakesTheRules` plays e2e/operators/alerts_test.yml, which fails with the old rules. `make
  test` now fetches promtool for it. The tester's script waits for `status` to exit 0, which a slashed bond now prevents
  (bug 106). A copy that accepts just that problem passes.
