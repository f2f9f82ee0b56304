# 1385. `remove-sequencer` left the removed machine's signing key active

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** After `key signer`, the command exited 0 and retired nothing, and `status` was green.
- **Cause:** It looked only at the newest key file, which had never been active.
- **Fix:** It retires every key that the directory or the node itself has for that sequencer. It then fails if a signer is
  active that no other sequencer has, and `status` names such a signer too.
- **Cost:** `status` has a problem from `add-signer` until a change of key is finished.
- **Test:** `TestASequencersSignersIncludeThoseFromBeforeAChangeOfKey`, `TestProblems`
