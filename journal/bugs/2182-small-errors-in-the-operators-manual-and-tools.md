# 2182. Small errors in the operator's manual and tools

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `admin waive` failed with two of four members on release 4. A second recovery into the same `--out`
  kept a stale data directory. An edit replaced a link to `network.toml`. A byte-order mark spoiled `notes.json`. `key
  certificate` silently skipped a node that was down. The manual was wrong or silent on the nodes that a start needs, on
  stopping and moving geth, on when to set `https`, on the time for a stop, and on geth in Docker.
- **Cause:** The commands overlooked those cases, and the manual had fallen behind.
- **Fix:** `waive` does not count replicas that take no waiver, though it still fails if none of a role does. `recover
  apply` refuses that `--out`. Links are followed, the mark is skipped, and the skipped node is named. The manual is
  corrected.
- **Test:** `TestAWaiverSucceedsOnlyIfMostReplicasHaveALeader`, `TestASecondRecoveryNeedsAnotherDirectory`,
  `TestAnEditFollowsALinkToTheTopology`, `TestNotesMayHaveAByteOrderMark`
