# 49. A settlement member or oracle that meets a record of another version erases it

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After an upgrade across a version of the record, all members and oracles deleted every block. Going
  back found nothing.
- **Cause:** An unknown version counted as damage, and damage was answered by starting afresh. A chain did the same
  after any error, a failed read included.
- **Fix:** Data that has the right checksum and is not understood, and data that cannot be read, now stop the node with
  a message. The record's and the chain's log are checked before anything in them is repaired. A member still trims the
  unused end of its Raft log before it looks at the record, which loses nothing. The sequencers refused already. A
  second tester showed that the version before the fix still erased a record that this one had written. So a member or
  oracle that has accepted its directory renames the `.owner` file, and that version then refuses the directory.
  [destructive-calls.md](../destructive-calls.md) lists every call that can destroy data.
- **Cost:** none
- **Test:** `TestADiskThatIsNotUnderstoodIsRefusedAndLeftAlone`, `TestOnlyARecordThatWasAcceptedIsClosedToEarlyVersions`
  and `TestAChainRefusesADiskThatItDoesNotUnderstandAndLeavesItAlone`, which fail without the fix. The tester's script
  passed until the fix of bug 234. It still finds the whole record, but exits 1, because the early version now refuses
  the chains' directories too.
