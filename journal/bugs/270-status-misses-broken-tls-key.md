# 270. `keelhaul status` is green although a node's TLS files would fail at the next restart

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a key deleted, and a certificate renewed without its key, `status` exited 0. Neither node
  could start again.
- **Cause:** Only the signing key's file was followed.
- **Fix:** For `/status`, a node loads its TLS files as a start does, and `keelhaul status` reports a failure. It does
  not warn before a certificate expires.
- **Cost:** none
- **Test:** `TestTheStatusSaysThatAMissingTLSKeyWouldStopARestart` and `TestProblems`, which fail without the fix. The
  tester's script now passes.
