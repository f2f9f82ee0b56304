# 418. After a restore of the whole network the lost numbers are signed again, and the override is refused

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** Every node went back to a backup and was started, as the runbook said. The sequencers served within
  2 s, and `admin override` said that there was nothing to override. 295 of 295 new receipts had the number of a lost
  one, and a stranger had the whole bond slashed.
- **Cause:** No witness knew a later promise, and the runbook gave no way to start the sequencers without serving.
- **Fix:** Each member keeps an anchor outside its data directory, and no leader is elected whose log ends before one.
  The members and `keelhaul status` name `keelhaul recover`, which makes a successor with other keys and numbers. See
  [successors](../successors.md).
- **Cost:** One more fsync for each block at each member.
- **Test:** `TestARolledBackNetworkStaysDownAndItsSuccessorsPayOldReceiptsOnce`.
- **Limit:** A rollback of every disk and of all anchors cannot be noticed by any node, since it equals an earlier stop.
- **Checked again:** A node is a function of its disk, its anchor, its clock and its messages. All four are as after a
  long stop, in which it must serve. A jump of the numbers by the clock would not keep the record from forking.
  `--anchors` can name storage that no snapshot includes.
