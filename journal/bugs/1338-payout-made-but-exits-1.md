# 1338. `keelhaul payout --json` exited with 1 after it had paid

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Its output went to a full disk. A repeat with `--nonce` that reached no gateway did the same.
- **Cause:** Those errors were returned as they were.
- **Fix:** They exit with 3. So does a `collateral` command whose transaction has or may have taken effect. Such a command
  also no longer takes a busy member for one of release 2.
- **Cost:** None.
- **Test:** `TestAPayoutThatMayBeMadeDoesNotExitAsARefusal`
