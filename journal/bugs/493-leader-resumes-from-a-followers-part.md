# 493. A disk that is put back while the other members run can still make the leader replace final blocks

- **State:** fixed
- **Found by:** an independent tester, who attacked the fix of bug 487
- **How it showed:** While settlement waited for a lost block, a newer disk was put back, and only its member was
  restarted. Over links of 30 or 100 Mbit/s the record forked in 4 of 16 trials, and nobody led afterwards. With all
  members stopped, as the runbook says, it did not.
- **Cause:** Only a member whose own fetch had reached that disk waited for its end. If that was a follower, and its
  fetch broke off, the leader took the follower's part for the whole.
- **Fix:** Telling the other members of a longer wait caused bug 495, and was undone. Now no leader waits for blocks, and
  none goes on from a fetched record. Nobody is elected unless most disks are intact, and the winner's own log reaches
  every member's last block and anchor. See [holes.md](../holes.md).
- **Cost:** A record that is ahead of every log needs `keelhaul recover`.
- **Test:** `TestADiskThatIsPutBackWhileTheOthersRunReplacesNoFinalBlock` and
  `TestSettlementStaysDownIfFinalBlocksMayBeLost`.
