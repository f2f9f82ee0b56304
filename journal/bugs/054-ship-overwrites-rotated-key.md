# 54. A signing key that was rotated on its host is destroyed by the next `ship`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Keys rotated where `key signer --help` said were overwritten by the next shipment. `status`
  reported health, and after a restart no sequencer could lead. Shipping a configuration restored from an old backup did
  the same.
- **Cause:** Keys could change in two places, of which one overwrites the other, and nothing compared the key on the
  disk with the active ones. `ReplaceSigningKey` was also not locked, atomic or synced.
- **Fix:** `key signer` works only in the operator's directory, under its lock, and writes atomically. Each new key also
  gets a copy named after its address, which no shipment overwrites. A sequencer's `/status` gives the key on its disk,
  and `keelhaul status` reports one that is not active.
- **Cost:** `key signer` refuses a host's directory. A retired key has one more file to delete.
- **Test:** `TestAHostsDirectoryGetsNoNewSigningKey` and `TestShippingAnOldConfigurationDestroysNoSigningKey`, which
  fail without the fix, and `TestProblems`. The tester's script stops at the new refusal. A copy that then does as the
  refusal says, and also ships an old backup, passes.
