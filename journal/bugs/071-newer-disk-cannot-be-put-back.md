# 71. A newer disk cannot be put back after a restore

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The node with the newest disk stopped, and told the operator to empty the only disk that had the
  promises.
- **Cause:** The loss was noticed only after the election. By then the winner had written entries of a new term, so
  Raft, and the override too, ranked the old disks above the newest.
- **Fix:** The check now comes before the election (`SetLogInDoubt`), so nothing is written to disks that lack a
  promise. It is exact: the candidate decides the rest of its log on a draft of its book (`Book.Draft`), and does not
  win unless the draft reaches the highest number that a witness knows. A first fix counted every undecided request as a
  promise, which missed a loss of only a few, and any loss on disks from just after an override.
- **Cost:** Sequencers that lack promises are no longer ready, since they have no leader. After a restart of most
  sequencers under load, the candidate decides its last second of requests twice. The draft copies no accounts.
- **Test:** `TestANewerDiskThatIsPutBackAfterARestoreWins`, `TestDisksThatLackOnlyAFewPromisesElectNoLeader` and
  `TestDisksFromJustAfterAnOverrideElectNoLeaderIfTheyLackAPromise`, which fail without the fix.
  `TestAnyHistoryKeepsTheInvariants` compares drafts with real books. The tester's script passes.
  `TestLostPromisesKeepTheSequencersDownUntilAnOverride` now waits for the warning where it waited for the sequencers to
  be ready.
