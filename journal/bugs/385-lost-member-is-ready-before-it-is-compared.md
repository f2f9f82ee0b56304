# 385. A member on a disk of a lost history is ready, gives false verdicts, and can be elected

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Settlement had gone back to a backup, and served. A member was started on its earlier disk, whose
  history had the same term. At each start it was ready for about a second, and called an honored promise `unknown`.
  When the leader died in that second, it was elected, and the members with the true record stopped.
- **Cause:** Trust and readiness did not wait for the comparison of the records, which came only with the leader's next
  block.
- **Fix:** A member stays suspect until it has applied the entries that it started with, and the leader has confirmed
  the last block that its disk gives. If the leader has another, the member stops. A block that one of them has pruned,
  and has no fingerprint of, cannot be compared: the members' logs have then long parted, and the member fetches a
  checkpoint.
- **Cost:** A restarted member is trusted later, by the replay of its own log and a round trip. One that has lost its
  record and kept its log first fetches those blocks.
- **Test:** `TestAMemberOfALostHistoryIsNeverTrusted`, which fails without the fix.
