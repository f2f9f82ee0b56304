# 24. Service waits although a majority of the sequencers is up

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** Nothing is served if a second sequencer fails before a restarted one is trusted, or if a majority
  restarts and one stays away. Since the fix of bug 69, a restarted majority also waits for every chain.
- **Cause:** A restarted replica cannot tell its own disk from an older copy of it.
- **Fix:** A majority whose anchors show that it has forgotten nothing elects a leader, once most witnesses agree.
  See [intact-majority.md](../intact-majority.md).
- **Before that:** The sequencers no longer wait for a chain that had halted about 25 s or more before their logs end. Their
  book and settlement's status then prove that no lost entry can have opened that chain (`isClosedSinceBook`), unless
  the chain's clock went back by seconds between two entries that were in flight together. The other waits cannot go
  without giving up safety. Take sequencers A, B and C. In one history, A and B commit and sign a promise that C never
  gets; then A fails, and B restarts on a copy of its disk from before the promise. In another, the promise is never
  made, A fails, and B restarts on its own disk. B and C hold the same bytes and get the same messages in both, provided
  that the leg has not reached its chain. If they serve in the second history, they serve in the first, and sign the
  number again. Only A can tell the two apart. Likewise, if all three go back to a copy, only the chain that got the leg
  can tell, so no other silent chain could be left out until the sequencers had anchors (bug 36).
  The override is the operator's way to go on.
- **Cost:** G35 narrows: a rollback of disks with their anchors goes unnoticed while all who know better are silent.
- **Test:** `TestAMajorityServesAfterItRestartsWithoutTheThird`, which was expected to fail,
  `TestAnIntactMajorityServesBesideADeadSequencerAndADeadChain` and `TestAnIntactMajorityRestartsWithoutOneNodeOfEachRole`.
- **Checked again:** Exact anchors do not end the wait. A receipt waits for one anchor, which may be A's. Even with
  anchors at a majority, B may have gone back with its own, so the two histories stay alike to B and C. Gateways that
  have kept running could tell them apart. In a [trial](../waits-tried.md), two of three served on their word. It was not
  safe against A's late signatures.
