# 181. `status` reports health although a sequencer cannot decrypt its new key

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Keys were rotated in a shell that had a password, which the hosts lacked. `status` exited 0, and
  the sequencer stopped at its next start.
- **Cause:** The check of bug 54 read the address that a keystore shows, without opening it.
- **Fix:** A sequencer opens its key file, as it would at a start, whenever the file changes.
- **Cost:** One decryption, of about a second, delays `/status` after a key changes.
- **Test:** `TestAKeyWhosePasswordTheHostLacksIsNoStoredSigner`. The tester's script now passes.
