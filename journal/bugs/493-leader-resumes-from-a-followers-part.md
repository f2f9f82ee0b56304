# 493. A disk that is put back while the other members run can still make the leader replace final blocks

- **State:** open
- **Found by:** an independent tester, who attacked the fix of bug 487
- **How it showed:** While settlement waited for a lost block, a newer disk was put back, and only its member was
  restarted. Over links of 30 or 100 Mbit/s the record forked in 4 of 16 trials, and nobody led afterwards. With all
  members stopped, as the runbook says, it did not.
- **Cause:** Only a member whose own fetch had reached that disk waited for its end. If that was a follower, and its
  fetch broke off, the leader took the follower's part for the whole.
- **Fix:** We made a member that extends its wait tell the others. The tester's script then gave no fork in 11 trials,
  but that caused bug 495, and was undone. A second tester also tried ignoring a lower value. A follower that had been
  cut off, and then won the election, still forked the record in 3 of 4 trials.
- **Cost:** none
- **Test:** The last check of `TestAWaitingLeaderGoesOnOnlyFromTheEndOfADiskThatIsPutBack` is expected to fail.
- **Known issue:** If settlement logs `making no blocks`, and a newer disk is put back while the other members keep
  running, the leader can replace final blocks. Stop all members first, as the runbook says.
