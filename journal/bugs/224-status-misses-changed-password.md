# 224. `status` reports health although a changed password no longer opens a sequencer's key

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The host's password file was changed, and one key was not. `status` exited 0, and that sequencer
  stopped at its next start.
- **Cause:** The fix of bug 181 opened the key again only when the key's own file changed.
- **Fix:** It does so when the password changes too.
- **Cost:** none
- **Test:** `TestAKeyWhosePasswordTheHostLacksIsNoStoredSigner`, which fails without the fix. The tester's script now
  passes.
