# 274. One flipped bit in a block's length still makes `replay` and `archive` stop early without an error

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** On the disk of a member that had crashed, both commands exited 0 without the last blocks.
- **Cause:** The fix of bug 103 looks for valid records beyond a bad one. Its search for a damaged length did not know
  the checksum of a record with references, as a member's blocks have.
- **Fix:** The search knows both kinds of record.
- **Cost:** none
- **Test:** `TestABadLengthOfARecordWithReferencesIsNotTakenForTheEnd`, which fails without the fix. The tester's script
  now passes.
