# 4500. The linters refused the Go client's import of the rule for penalties

- **State:** fixed
- **Found by:** CI, on commit 2d2433d9
- **How it showed:** `make portable` said that the public packages must not import `internal/core/penalty`. It did so on every run,
  and we had wrongly recorded that lane as passed. All 2,608 tests passed.
- **Cause:** What the public packages may import was listed twice, in the Makefile and in `internal/imports_test.go`. The pure rule for
  penalties was added only to the test's list, and `make check` runs only that one.
- **Fix:** The Makefile's list is deleted. The test follows indirect imports too, so it is as strict. It costs nothing.
- **Test:** `TestImportsFollowTheRules` and `TestEveryRuleCatchesItsExample`
