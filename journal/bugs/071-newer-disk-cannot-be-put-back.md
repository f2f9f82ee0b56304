# 71. A newer disk cannot be put back after a restore

- **State:** partly fixed
- **Found by:** an independent tester
- **How it showed:** The node with the newest disk stopped, and told the operator to empty the only disk that had the
  promises.
- **Cause:** The loss was noticed only after the election. By then the winner had written entries of a new term, so
  Raft, and the override too, ranked the old disks above the newest.
- **Fix:** The check now comes before the election (`SetLogInDoubt`). The candidate counts every undecided request in
  its log as a promise, and does not win if even that is too few. If fewer promises were lost than its last second of
  requests has refusals, it does win, and then finds the loss and signs nothing. The runbook has the one further step
  that this case needs: move the other disks aside. To close it, the candidate would have to decide its undecided
  entries on a copy of its book, which would slow nearly every restart under load, or the chains and settlement would
  have to store the log position of each promise, which changes their formats. Neither was built.
- **Cost:** Sequencers that lack promises are no longer ready, since they have no leader.
- **Test:** `TestANewerDiskThatIsPutBackAfterARestoreWins`, which fails without the fix. The tester's script now passes,
  also with all three stopped first. `TestLostPromisesKeepTheSequencersDownUntilAnOverride` now waits for the warning
  where it waited for the sequencers to be ready. `TestDisksThatLackOnlyAFewPromisesElectNoLeader` is expected to fail.
- **Known issue:** If restored sequencers lack only a few promises, they may elect a leader before they notice. They
  sign nothing, but a newer disk that is put back then stops its node, until the operator has moved the other
  sequencers' disks aside.
