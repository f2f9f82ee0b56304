# 167. A `key signer` that fails on a full disk leaves an empty signing key

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The next `ship` put the empty file on the host, whose sequencer then stopped at each start.
- **Cause:** `ReplaceSigningKey` renamed the old key away before it wrote the new one. It also encrypted the new key
  with whatever password was set, even a mistyped one.
- **Fix:** As for bug 54, the key's file is replaced atomically, after the copies are durable. The password must open
  the old key.
- **Cost:** To change the password too, the operator must move the old key away first.
- **Test:** `TestAKeyChangeThatFailsLeavesTheOldKey`, which fails without the fix, and
  `TestAKeyIsEncryptedOnceThereIsAPassword`. The tester's script now passes.
