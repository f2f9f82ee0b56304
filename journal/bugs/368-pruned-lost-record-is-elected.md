# 368. A member's disk of a lost history is elected if the block to compare is pruned

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** As in bug 331, but one of the two records had pruned the height at which the other ended. The lost
  record won, and replaced the final blocks on all three members.
- **Cause:** The comparison took a pruned block for a missing one, which contradicts nothing.
- **Fix:** Members compare the fingerprints that they keep of pruned blocks, in an election and with the leader. If one
  of two members has none for that height, as on a newer disk, the candidate's record must not end at an earlier time
  than the voter's: a lost history ended before the present one began.
- **Cost:** Changed fields in a message. Bug 417 was a gap in this fix.
- **Test:** `TestARecordIsComparedWithAnotherThatEndsAtAPrunedBlock`, which fails if pruned blocks are not compared.
