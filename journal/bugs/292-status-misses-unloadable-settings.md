# 292. `keelhaul status` is green although a host's settings would fail at the next restart

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With `retain_for = "30d"` in one host's `network.toml`, `status` exited 0, and no node there could
  start again.
- **Cause:** A running node ignores an invalid file, and told nobody.
- **Fix:** For `/status`, a node loads `network.toml` and `genesis.json` as a start does, and `keelhaul status` reports
  a failure or a changed genesis.
  Bug 308 showed that this was not enough, and changed it.
- **Cost:** Each snapshot of `/status` reads the two files.
- **Test:** `TestTheStatusSaysThatAnInvalidSettingWouldStopARestart` and `TestProblems`, which fail without the fix. The
  tester's script now passes.
