# 308. `keelhaul status` is green although a gateway is missing from its host's `network.toml`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** An added gateway's host got an older file. `status` exited 0, and the gateway could not start
  again.
- **Cause:** The fix of bug 292 checked only that the files load.
- **Fix:** A node also checks that the file lists it, with its role.
- **Cost:** none
- **Test:** `TestTheStatusSaysThatAFileWithoutThisNodeWouldStopARestart`, which fails without the fix. The tester's
  script now passes.
