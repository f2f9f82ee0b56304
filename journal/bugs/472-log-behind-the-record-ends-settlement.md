# 472. If the best Raft log ends before the record, settlement stops for good

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One bit flipped in an old Raft entry of the only backup, or of each member. The record was whole,
  and `replay` passed. After the start no block came for 30 s, and then every member stopped at each start with `block
  88 repeats sequence number`. No damage was needed either: 15% of the snapshots of a leader with slow fsyncs had a
  block whose entries its log lacked.
- **Cause:** Nothing compared the state machine with the record. The leader ended the stored blocks again, and the
  writer dropped them. The machine's next sequence number and chain ends stayed those of the earlier block, so its first
  new block did not fit.
- **Fix:** A leader whose record is ahead of its whole log proposes an entry that moves every member's machine to the
  end of that record. The others fetch the blocks.
- **Cost:** A new field in an entry of settlement's log, which is written only in this case. A member of an earlier
  version stops at that entry, and asks to be upgraded. A log that already holds such a misfit block is not repaired.
- **Test:** `TestSettlementGoesOnFromARecordThatIsAheadOfEveryLog` and `TestALeaderEndsNoBlockThatAMemberHasHad`, which
  fail without the fix. The tester's two scripts pass, the first in all three modes.
