# 430. A member's newer disk takes the other history's entries before it stops

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A newer disk was started beside members that had gone back to a backup, and stopped, as it should.
  When it was started again with the other newer disks, the record jumped from block 15 to 64, and half of the open
  promises were paid as broken, although every leg was in its block.
- **Cause:** The member compared the records only after it had applied its own entries. The terms were equal, so Raft
  had meanwhile appended the restored history's tail. That log was then the longest, and won the election.
- **Fix:** A member that starts with stored blocks takes no entries until their sender has been asked for the last block
  that both records have. If that block differs, the member stops with its log as it was. The runbook also says to stop
  all members before a disk is put back.
- **Cost:** One more round trip when a member starts.
- **Test:** `TestAMemberOfALostHistoryIsNeverTrusted` now checks the log too, and fails without the fix. The tester's
  script passes.
