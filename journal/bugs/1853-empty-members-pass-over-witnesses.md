# 1853. Empty members pass over silent witnesses after 3 s, and found a second record

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The members, the sequencers, one of two chains and one oracle started on empty disks without
  anchors. The other chain and oracle were intact, and down. Settlement blocks 1 to 8 got second hashes, against G35.
- **Cause:** A new network could begin without all its nodes. The fix of bug 522 left this case.
- **Fix:** That shortcut is deleted. To allow it near the genesis time would have taken a clock for proof.
- **Since then:** A new network starts with most chains and oracles, by the decision in [intact-majority.md](../intact-majority.md).
  No timer is involved. At first half of four voices were enough, so the case above came back. An independent check made that a true majority.
  A silent minority that knows an earlier record stops the members when it returns.
- **Cost:** A new network begins once every sequencer and most chains and oracles have started or are waived.
- **Test:** `TestEmptyMembersPassOverNoSilentHalfOfTheVoices` and `TestWhichWitnessesAnElectionNeedsAndBelieves`.
