# 1853. Empty members pass over silent witnesses after 3 s, and found a second record

- **State:** open
- **Found by:** an independent check
- **How it showed:** The members, the sequencers, one of two chains and one oracle started on empty disks without anchors. The
  other chain and oracle were intact, and down. Settlement blocks 1 to 8 got second hashes, against G35.
- **Cause:** `mayFound` lets a new network begin without all its nodes. No fix caused it: the fix of bug 522 left this case.
- **Fix:** None was tried. The shortcut could be allowed only near the genesis time.
- **Test:** `TestEmptyMembersPassOverNoSilentWitness`, which is expected to fail.
