# 407. A client command ignores `--url` if `--dir` is given too

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `send --url X --dir D` paid on the network in D, and said nothing of X.
- **Cause:** `--url` has a default, so the two flags could not be declared as exclusive.
- **Fix:** `send`, `verify`, `verdict` and `claim` refuse the two flags together. `--dir` still goes before
  `KEELHAUL_URL`, as any flag goes before a variable.
- **Cost:** A script that gives both must drop `--url`.
- **Test:** `TestArgumentsThatWouldMakeACommandDoSomethingElseAreRefused`, which fails without the fix.
